/** Deterministic files and threads with fault injection, on which the real storage runs. */
@NullMarked
package dev.pawl.storage.simulated;

import org.jspecify.annotations.NullMarked;
