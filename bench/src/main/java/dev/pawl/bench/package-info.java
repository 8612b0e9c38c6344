/**
 * The open-loop load generator and its checker. {@link dev.pawl.bench.run.Benchmark} is the entry.
 */
@NullMarked
package dev.pawl.bench;

import org.jspecify.annotations.NullMarked;
