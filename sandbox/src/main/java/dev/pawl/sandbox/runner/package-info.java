/** Runs verified machine code: its memory, the stubs and the exits to Java. */
@NullMarked
package dev.pawl.sandbox.runner;

import org.jspecify.annotations.NullMarked;
