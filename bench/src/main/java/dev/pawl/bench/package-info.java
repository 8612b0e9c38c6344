/** Load generator. */
@NullMarked
package dev.pawl.bench;

import org.jspecify.annotations.NullMarked;
