/** Compiles register code to x86-64 code that obeys the contract in docs/native-tier.md. */
@NullMarked
package dev.pawl.sandbox.compiler;

import org.jspecify.annotations.NullMarked;
