/** Erases the data of keys. */
@NullMarked
package dev.pawl.engine.erasure;

import org.jspecify.annotations.NullMarked;
