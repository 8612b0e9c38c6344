/** Clocks, rates and durations. */
@NullMarked
package dev.pawl.protocol.time;

import org.jspecify.annotations.NullMarked;
