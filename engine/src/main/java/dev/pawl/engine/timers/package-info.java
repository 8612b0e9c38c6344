/** Fires timers, and holds them during outages. */
@NullMarked
package dev.pawl.engine.timers;

import org.jspecify.annotations.NullMarked;
