/** Validates a WebAssembly binary, and lowers its functions to register code. */
@NullMarked
package dev.pawl.sandbox.decode;

import org.jspecify.annotations.NullMarked;
