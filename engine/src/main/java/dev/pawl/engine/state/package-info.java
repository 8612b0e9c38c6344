/** The replicated state of a partition: how records change it, and how it is stored. */
@NullMarked
package dev.pawl.engine.state;

import org.jspecify.annotations.NullMarked;
