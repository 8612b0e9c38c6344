/** Latencies, time windows and resource use. */
@NullMarked
package dev.pawl.bench.measurement;

import org.jspecify.annotations.NullMarked;
