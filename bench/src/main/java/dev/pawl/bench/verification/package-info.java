/** The comparison of a system's states and outputs with a workload's oracle. */
@NullMarked
package dev.pawl.bench.verification;

import org.jspecify.annotations.NullMarked;
