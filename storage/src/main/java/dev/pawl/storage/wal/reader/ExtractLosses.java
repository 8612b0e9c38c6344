package dev.pawl.storage.wal.reader;

import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The newest segment whose extracts were lost by damage, which peers may still have. It is stored
 * before the damaged files are deleted, so that a restart does not end their repair. Any thread
 * records a loss, and only the reclaimer stores it.
 *
 * <pre>
 * file  segment | time of the write 8 | CRC32C, as in {@link ExtractFiles}
 * </pre>
 */
final class ExtractLosses {
  private static final long NO_SEGMENT = -1;

  private final WalDirectory directory;
  private final ExtractFiles files;
  private final Path path;
  private final Duration historyAge;
  private final Clock clock;
  private final AtomicLong lostNumber = new AtomicLong(NO_SEGMENT);
  private final AtomicLong lossCount = new AtomicLong();
  private long storedNumber = NO_SEGMENT;

  ExtractLosses(WalDirectory directory, ExtractFiles files, Duration historyAge, Clock clock) {
    this.directory = directory;
    this.files = files;
    this.historyAge = historyAge;
    this.clock = clock;
    path = directory.path().resolve("extract.loss");
  }

  /** Deletes a loss whose history has expired. No loss is in a retained segment. */
  void loadLoss(long firstSegmentNumber) throws IOException {
    long number;
    long writeMillis;
    try {
      WireReader reader = files.readContent(path, ExtractSection.NO_FILE);
      if (reader == null) {
        return;
      }
      number = reader.readVarint();
      writeMillis = reader.readLong();
    } catch (IOException _) {
      // Any deleted segment may be the lost one. The next write replaces the file.
      recordLoss(firstSegmentNumber - 1);
      return;
    }
    if (clock.getEpochMillis() - writeMillis >= historyAge.toMillis()) {
      directory.files().delete(path);
    } else {
      storedNumber = Math.min(number, firstSegmentNumber - 1);
      recordLoss(storedNumber);
    }
  }

  void recordLoss(long number) {
    lostNumber.accumulateAndGet(number, Math::max);
    lossCount.incrementAndGet();
  }

  void storeLossIfNew() throws IOException {
    long number = lostNumber.get();
    if (number > storedNumber
        && files.tryWriteContent(
            path,
            ExtractSection.NO_FILE,
            new WireWriter().writeVarint(number).writeLong(clock.getEpochMillis()))) {
      directory.sync();
      storedNumber = number;
    }
  }

  long getLossCount() {
    return lossCount.get();
  }

  boolean hasLossFrom(long number) {
    return lostNumber.get() >= Math.max(0, number);
  }
}
