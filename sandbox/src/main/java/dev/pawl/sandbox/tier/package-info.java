/** Decides what is compiled, and on which tier each callback runs. */
@NullMarked
package dev.pawl.sandbox.tier;

import org.jspecify.annotations.NullMarked;
