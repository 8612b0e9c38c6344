/** The budgets and counters of a node's memory. */
@NullMarked
package dev.pawl.engine.state.memory;

import org.jspecify.annotations.NullMarked;
