/** Counters of an engine that other threads read. */
@NullMarked
package dev.pawl.engine.metrics;

import org.jspecify.annotations.NullMarked;
