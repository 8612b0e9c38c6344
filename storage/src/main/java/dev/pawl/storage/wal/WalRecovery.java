package dev.pawl.storage.wal;

import static dev.pawl.storage.wal.SegmentFormat.FIRST_FRAME_OFFSET;
import static dev.pawl.storage.wal.SegmentFormat.RECORD_HEADER_BYTES;

import dev.pawl.protocol.MalformedDataException;
import dev.pawl.protocol.WireReader;
import dev.pawl.storage.disk.DamageCounter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * What a WAL directory holds at start-up. Recovery reads the newest segments, the first checkpoint
 * of each other segment of the log, and only the attributes of history. Only {@link #makeDurable}
 * writes.
 *
 * @param startOrdinals each group's last ordinal before each segment, from the log's start
 * @param tailWriteMillis when the newest segment was last written
 */
record WalRecovery(
    SegmentScanner.Result tail,
    long tailWriteMillis,
    Segments segments,
    List<long[]> startOrdinals) {
  static WalRecovery recover(WalDirectory directory, DamageCounter damageCounter)
      throws IOException {
    List<Long> numbers = directory.listSegmentNumbers();
    SegmentScanner.Result tail = scanActiveSegment(directory, numbers);
    long activeNumber = tail.header().segmentNumber();
    long logStart = tail.index().getLogStartSegment();
    // A crash can undo the deletion of an older segment and keep that of a newer one.
    long firstNumber = logStart;
    while (Collections.binarySearch(numbers, firstNumber - 1) >= 0) {
      firstNumber--;
    }
    Segments segments = new Segments(firstNumber, logStart, damageCounter);
    for (long number = firstNumber; number < activeNumber; number++) {
      FileSystem.Attributes file =
          directory.files().findAttributes(directory.getSegmentPath(number));
      segments.sealActive(
          file == null ? 0 : file.sizeBytes(), file == null ? 0 : file.modifiedMillis());
    }
    List<long[]> newestFirst = new ArrayList<>();
    newestFirst.add(readCheckpoint(directory, activeNumber).getLastOrdinals());
    for (long number = activeNumber - 1; number >= logStart; number--) {
      try {
        newestFirst.add(readCheckpoint(directory, number).getLastOrdinals());
      } catch (DamagedDataException damage) {
        // The successor's ordinals are no lower, so they only keep older segments for longer.
        newestFirst.add(newestFirst.getLast());
        segments.markDamaged(number, damage);
      }
    }
    long tailWriteMillis =
        Objects.requireNonNull(
                directory.files().findAttributes(directory.getSegmentPath(activeNumber)))
            .modifiedMillis();
    return new WalRecovery(
        tail, tailWriteMillis, segments, new ArrayList<>(newestFirst.reversed()));
  }

  /** Deletes unused files, and makes durable the frames that were kept. */
  void makeDurable(WalDirectory directory) throws IOException {
    long activeNumber = tail.header().segmentNumber();
    directory.deleteUnusedFiles(segments.getFirstNumber(), activeNumber);
    try (FileHandle file = directory.openFile(directory.getSegmentPath(activeNumber))) {
      // A sync that failed in the previous process may have left pages that no later sync covers.
      int offset = tail.confirmedOffset();
      int keptBytes = tail.endOffset() - offset;
      ByteBuffer blocks = directory.files().allocateBuffer(keptBytes);
      file.write(blocks.put(0, file.readBytes(offset, keptBytes)).limit(keptBytes), offset);
      directory.files().setModifiedMillis(directory.getSegmentPath(activeNumber), tailWriteMillis);
      file.sync();
    }
  }

  /** Scans the newest segment that has a frame. Those after it were only prepared. */
  private static SegmentScanner.Result scanActiveSegment(WalDirectory directory, List<Long> numbers)
      throws IOException {
    for (long number = numbers.isEmpty() ? -1 : numbers.getLast(); number >= 0; number--) {
      Path path = directory.getSegmentPath(number);
      try (FileHandle file = directory.openFile(path)) {
        SegmentScanner.Result result =
            SegmentScanner.scan(file.readBytes(0, Integer.MAX_VALUE), path);
        result.header().checkNumber(number, path);
        if (result.hasFrames()) {
          return result;
        }
      }
    }
    throw new DamagedDataException(directory.path() + " has no WAL segment with a checkpoint");
  }

  private static WalIndex readCheckpoint(WalDirectory directory, long number) throws IOException {
    Path path = directory.getSegmentPath(number);
    SegmentFormat.Header header = directory.readHeader(number);
    header.checkNumber(number, path);
    try (FileHandle file = directory.openFile(path)) {
      int capacityBytes = header.capacityBytes();
      if (file.getSizeBytes() < capacityBytes
          && file.getSizeBytes()
              < directory.findEarlyEndOffset(number, capacityBytes).orElse(capacityBytes)) {
        throw new DamagedDataException(
            path + " has " + file.getSizeBytes() + " bytes, expected " + capacityBytes);
      }
      int offset = FIRST_FRAME_OFFSET + header.getFrameHeaderBytes();
      int recordBytes =
          SegmentFormat.getRecordBytes(file.readBytes(offset, RECORD_HEADER_BYTES), 0);
      return RecordCodec.decodeCheckpoint(
          SegmentFormat.readRecord(
              new WireReader(file.readBytes(offset, recordBytes)), header.getStamp(offset)));
    } catch (MalformedDataException error) {
      throw new DamagedDataException("the checkpoint of " + path + " is damaged", error);
    }
  }
}
