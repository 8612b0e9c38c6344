/** Reads a partition for a backup, and restores its items. */
@NullMarked
package dev.pawl.engine.backup;

import org.jspecify.annotations.NullMarked;
