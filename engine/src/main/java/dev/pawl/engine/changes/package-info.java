/** Decides each administrative change to a partition once. */
@NullMarked
package dev.pawl.engine.changes;

import org.jspecify.annotations.NullMarked;
