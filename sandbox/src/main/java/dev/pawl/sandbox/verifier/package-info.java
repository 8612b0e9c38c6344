/**
 * Checks machine code against the contract in docs/native-tier.md. It shares no code with the
 * compiler.
 */
@NullMarked
package dev.pawl.sandbox.verifier;

import org.jspecify.annotations.NullMarked;
