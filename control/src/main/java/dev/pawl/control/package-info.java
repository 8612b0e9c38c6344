/** Catalog, placement and controller. */
@NullMarked
package dev.pawl.control;

import org.jspecify.annotations.NullMarked;
