/** The deterministic part of WASI. */
@NullMarked
package dev.pawl.sandbox.wasi;

import org.jspecify.annotations.NullMarked;
