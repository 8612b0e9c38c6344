/** Detects old disks, and carries out an operator's overrides. */
@NullMarked
package dev.pawl.control.recovery;

import org.jspecify.annotations.NullMarked;
