/** A deterministic in-memory disk with fault injection, for the simulator and for tests. */
@NullMarked
package dev.pawl.storage.simulated;

import org.jspecify.annotations.NullMarked;
