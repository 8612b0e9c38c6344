/** The host side of a callback, which stages its effects. */
@NullMarked
package dev.pawl.engine.guest;

import org.jspecify.annotations.NullMarked;
