/** The register code, which every tier executes. */
@NullMarked
package dev.pawl.sandbox.code;

import org.jspecify.annotations.NullMarked;
