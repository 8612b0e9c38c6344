/** The interface between a partition and its features. */
@NullMarked
package dev.pawl.engine.feature;

import org.jspecify.annotations.NullMarked;
