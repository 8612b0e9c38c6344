/** Threads and child processes. */
@NullMarked
package dev.pawl.bench.support;

import org.jspecify.annotations.NullMarked;
