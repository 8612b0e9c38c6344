/** The key space of a partition, and ordered queues in it. */
@NullMarked
package dev.pawl.engine.state.rows;

import org.jspecify.annotations.NullMarked;
