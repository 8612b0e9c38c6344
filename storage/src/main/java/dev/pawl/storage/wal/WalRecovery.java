package dev.pawl.storage.wal;

import static dev.pawl.storage.wal.SegmentFormat.FIRST_FRAME_OFFSET;
import static dev.pawl.storage.wal.SegmentFormat.FRAME_HEADER_BYTES;
import static dev.pawl.storage.wal.SegmentFormat.RECORD_HEADER_BYTES;

import dev.pawl.protocol.MalformedDataException;
import dev.pawl.protocol.WireReader;
import dev.pawl.storage.disk.DamagedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/**
 * What a WAL directory holds at start-up. Recovery reads the newest segment, the first checkpoint
 * of each other segment of the log, and only the attributes of history.
 *
 * @param startOrdinals each group's last ordinal before each segment, from the log's start
 */
record WalRecovery(SegmentScanner.Result tail, Segments segments, List<long[]> startOrdinals) {
  static WalRecovery recover(WalDirectory directory) throws IOException {
    List<Long> numbers = directory.listSegmentNumbers();
    long activeNumber = numbers.getLast();
    Path activePath = directory.getSegmentPath(activeNumber);
    SegmentScanner.Result tail;
    try (BlockFile file = directory.openFile(activePath)) {
      tail = SegmentScanner.scan(file.read(0, Integer.MAX_VALUE), activePath);
    }
    long logStart = tail.index().getLogStartSegment();
    int firstIndex = numbers.size() - 1;
    while (firstIndex > 0 && numbers.get(firstIndex - 1) == numbers.get(firstIndex) - 1) {
      firstIndex--;
    }
    long firstNumber = numbers.get(firstIndex);
    if (firstNumber > logStart) {
      throw new DamagedDataException(directory.getSegmentPath(firstNumber - 1) + " is missing");
    }
    List<long[]> startOrdinals = new ArrayList<>();
    for (long number = logStart; number <= activeNumber; number++) {
      startOrdinals.add(readCheckpoint(directory, tail.header().walId(), number).getLastOrdinals());
    }
    // A crash can undo the deletion of an older segment and keep that of a newer one.
    for (long number : numbers.subList(0, firstIndex)) {
      Files.delete(directory.getSegmentPath(number));
    }
    Segments segments = new Segments(firstNumber, logStart);
    for (long number = firstNumber; number < activeNumber; number++) {
      BasicFileAttributes attributes =
          Files.readAttributes(directory.getSegmentPath(number), BasicFileAttributes.class);
      segments.sealActive(attributes.size(), attributes.lastModifiedTime().toMillis());
    }
    return new WalRecovery(tail, segments, startOrdinals);
  }

  private static WalIndex readCheckpoint(WalDirectory directory, long walId, long number)
      throws IOException {
    Path path = directory.getSegmentPath(number);
    try (BlockFile file = directory.openFile(path)) {
      SegmentFormat.Header header =
          SegmentFormat.decodeHeader(file.read(0, SegmentFormat.HEADER_BYTES), path);
      if (header.walId() != walId || header.segmentNumber() != number) {
        throw new DamagedDataException(path + " has the header of another segment");
      }
      if (file.getSizeBytes() < header.capacityBytes()) {
        throw new DamagedDataException(
            path + " has " + file.getSizeBytes() + " bytes, expected " + header.capacityBytes());
      }
      int offset = FIRST_FRAME_OFFSET + FRAME_HEADER_BYTES;
      int recordBytes = SegmentFormat.getRecordBytes(file.read(offset, RECORD_HEADER_BYTES), 0);
      return RecordCodec.decodeCheckpoint(
          SegmentFormat.readRecord(
              new WireReader(file.read(offset, recordBytes)),
              walId ^ SegmentFormat.toPosition(number, offset)));
    } catch (MalformedDataException error) {
      throw new DamagedDataException("the checkpoint of " + path + " is damaged", error);
    }
  }
}
