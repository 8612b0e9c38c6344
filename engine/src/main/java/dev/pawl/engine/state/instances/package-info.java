/** Instances and their timers, in memory and in the store. */
@NullMarked
package dev.pawl.engine.state.instances;

import org.jspecify.annotations.NullMarked;
