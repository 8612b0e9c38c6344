/** One run against a cluster: deploying, sending, faults and the result. */
@NullMarked
package dev.pawl.bench.run;

import org.jspecify.annotations.NullMarked;
