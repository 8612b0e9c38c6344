/** Delivers the messages that callbacks send to other streams. */
@NullMarked
package dev.pawl.engine.forwarding;

import org.jspecify.annotations.NullMarked;
