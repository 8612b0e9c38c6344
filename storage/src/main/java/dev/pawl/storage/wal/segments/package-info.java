/**
 * The files of the write-ahead log, their records, and the index that recovery builds from them.
 */
@NullMarked
package dev.pawl.storage.wal.segments;

import org.jspecify.annotations.NullMarked;
