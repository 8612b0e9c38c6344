/** The identifiers, limits and small values that requests carry. */
@NullMarked
package dev.pawl.protocol.values;

import org.jspecify.annotations.NullMarked;
