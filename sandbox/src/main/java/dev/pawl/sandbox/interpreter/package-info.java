/** The interpreter, which defines every result and all fuel. */
@NullMarked
package dev.pawl.sandbox.interpreter;

import org.jspecify.annotations.NullMarked;
