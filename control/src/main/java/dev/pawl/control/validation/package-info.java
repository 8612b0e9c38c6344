/** Validates uploaded modules off the control loop. */
@NullMarked
package dev.pawl.control.validation;

import org.jspecify.annotations.NullMarked;
