/** Encodes the x86-64 instructions that the native tier uses. */
@NullMarked
package dev.pawl.sandbox.x64;

import org.jspecify.annotations.NullMarked;
