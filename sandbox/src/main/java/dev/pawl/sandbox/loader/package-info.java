/** Turns a decoded module into its code and its initial image. */
@NullMarked
package dev.pawl.sandbox.loader;

import org.jspecify.annotations.NullMarked;
