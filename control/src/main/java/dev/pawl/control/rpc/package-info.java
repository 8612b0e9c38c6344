/** Timers, and calls between the control loops of two nodes. */
@NullMarked
package dev.pawl.control.rpc;

import org.jspecify.annotations.NullMarked;
