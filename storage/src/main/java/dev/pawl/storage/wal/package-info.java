/** The node's write-ahead log, which all groups share. */
@NullMarked
package dev.pawl.storage.wal;

import org.jspecify.annotations.NullMarked;
