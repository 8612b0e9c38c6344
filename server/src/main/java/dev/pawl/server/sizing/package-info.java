/** Divides the heap of a node among its budgets. */
@NullMarked
package dev.pawl.server.sizing;

import org.jspecify.annotations.NullMarked;
