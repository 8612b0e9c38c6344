/** Checks a recorded history against the promises. */
@NullMarked
package dev.pawl.audit.checkers;

import org.jspecify.annotations.NullMarked;
