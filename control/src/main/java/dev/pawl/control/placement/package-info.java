/** Pure functions that decide which nodes host and lead each group. */
@NullMarked
package dev.pawl.control.placement;

import org.jspecify.annotations.NullMarked;
