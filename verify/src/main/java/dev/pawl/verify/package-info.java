/** Simulator, fault runner and history checker. */
@NullMarked
package dev.pawl.verify;

import org.jspecify.annotations.NullMarked;
