/** Checks gradual rollouts, on real nodes and for the simulator. */
@NullMarked
package dev.pawl.verify.rollout;

import org.jspecify.annotations.NullMarked;
