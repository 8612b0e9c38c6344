package dev.pawl.storage;

import java.util.List;

/**
 * A sample of one node's storage. Counts and written bytes are totals since the storage opened.
 *
 * @param fsyncNanos the total duration of WAL commits, each a write and an fsync
 * @param pendingFsyncNanos how long the WAL's current commit has run; 0 if there is none
 * @param storeWrittenBytes the output of batches, merges and snapshot installs
 * @param scrubbedBytes what the scrubber has read
 * @param damagedFileCount the damaged files that recovery, reads and the scrubber have found
 * @param fsyncCountsByDuration in {@link dev.pawl.protocol.time.DurationBuckets}
 */
public record StorageMetrics(
    long fsyncCount,
    long fsyncNanos,
    long pendingFsyncNanos,
    long walWrittenBytes,
    long walSizeBytes,
    long storeWrittenBytes,
    long storeSizeBytes,
    long freeBytes,
    long scrubbedBytes,
    long damagedFileCount,
    List<Long> fsyncCountsByDuration) {}
