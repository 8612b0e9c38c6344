/** The clients of the default mix. */
@NullMarked
package dev.pawl.verify.simulation.workload;

import org.jspecify.annotations.NullMarked;
