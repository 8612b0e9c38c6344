/** Reads entries from segments, copied history and tenants' extracts. */
@NullMarked
package dev.pawl.storage.wal.reader;

import org.jspecify.annotations.NullMarked;
