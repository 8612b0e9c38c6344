/** The registers, fuel and linear memory of a running callback. */
@NullMarked
package dev.pawl.sandbox.machine;

import org.jspecify.annotations.NullMarked;
