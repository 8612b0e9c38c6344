/** Wire formats and shared value types. */
@NullMarked
package dev.pawl.protocol;

import org.jspecify.annotations.NullMarked;
