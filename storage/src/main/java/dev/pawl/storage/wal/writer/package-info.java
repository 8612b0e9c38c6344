/** Writes and syncs frames, and reclaims segments. */
@NullMarked
package dev.pawl.storage.wal.writer;

import org.jspecify.annotations.NullMarked;
