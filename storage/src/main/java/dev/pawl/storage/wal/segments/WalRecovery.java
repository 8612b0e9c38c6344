package dev.pawl.storage.wal.segments;

import static dev.pawl.storage.wal.segments.SegmentFormat.FIRST_FRAME_OFFSET;
import static dev.pawl.storage.wal.segments.SegmentFormat.RECORD_HEADER_BYTES;

import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.disk.DamageCounter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.Quarantine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a WAL directory holds at start-up. Recovery reads the newest segments, the first checkpoint
 * of each other segment of the log, and only the attributes of history. Only {@link #makeDurable}
 * writes.
 *
 * @param startOrdinals each group's last ordinal before each segment, from the log's start
 * @param tailWriteMillis when the newest segment was last written
 */
public record WalRecovery(
    SegmentScanner.Result tail,
    long tailWriteMillis,
    Segments segments,
    FirstSegmentMarker marker,
    BackdateMarkers backdateMarkers,
    List<long[]> startOrdinals) {
  public static WalRecovery recover(WalDirectory directory, DamageCounter damageCounter)
      throws IOException {
    List<Long> numbers = directory.listSegmentNumbers();
    SegmentScanner.Result tail = scanActiveSegment(directory, numbers, damageCounter);
    long activeNumber = tail.header().segmentNumber();
    long logStart = tail.index().getLogStartSegment();
    BackdateMarkers backdateMarkers = new BackdateMarkers(directory);
    long tailWriteMillis =
        backdateMarkers.limitWriteMillis(
            activeNumber,
            Objects.requireNonNull(
                    directory.files().findAttributes(directory.getSegmentPath(activeNumber)))
                .modifiedMillis());
    FirstSegmentMarker marker = new FirstSegmentMarker(directory);
    Segments segments =
        new Segments(findFirstNumber(numbers, marker, tail.index()), logStart, damageCounter);
    addSealedSegments(directory, segments, backdateMarkers, numbers, activeNumber);
    if (tail.damage() != null) {
      segments.markDamaged(activeNumber, tail.damage());
      if (tail.hasLostCommits()) {
        tail.index().getGroups().forEach(group -> group.getState().markLostCommits());
        damageCounter.logResponse(
            tail.damage(),
            "The WAL's last commits are lost; all groups keep their older data, and need peers to recover");
      }
    }

    List<long[]> newestFirst = new ArrayList<>();
    for (long number = activeNumber; number >= logStart; number--) {
      try {
        newestFirst.add(readCheckpoint(directory, number).getLastOrdinals());
      } catch (DamagedDataException damage) {
        // The successor's ordinals are no lower, so they only keep older segments for longer.
        newestFirst.add(
            newestFirst.isEmpty() ? tail.index().getLastOrdinals() : newestFirst.getLast());
        segments.markDamaged(number, damage);
      }
    }
    return new WalRecovery(
        tail,
        tailWriteMillis,
        segments,
        marker,
        backdateMarkers,
        new ArrayList<>(newestFirst.reversed()));
  }

  /** Deletes unused files, and makes durable the frames that were kept. */
  public void makeDurable(WalDirectory directory, Quarantine quarantine) throws IOException {
    long activeNumber = tail.header().segmentNumber();
    Path lossMarker = directory.getLossMarkerPath(activeNumber);
    if (tail.hasLostCommits() && !directory.files().exists(lossMarker)) {
      // The damaged segments are moved before a checkpoint records the loss.
      directory.files().createFile(lossMarker);
      directory.sync();
    }
    if (tail.hasLostCommits()) {
      quarantine.addSegments(
          directory.listSegmentNumbers().stream()
              .filter(number -> number >= activeNumber)
              .map(directory::getSegmentPath)
              .toList());
    }
    directory.deleteUnusedFiles(segments.getFirstNumber(), activeNumber);
    backdateMarkers.limitMarkersTo(activeNumber);
    marker.recordNumber(segments.getFirstNumber());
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

  /**
   * Segments before the marker have expired, although a crash may have undone their deletion. If
   * the last process did not keep the marker current, later segments may have expired too.
   */
  private static long findFirstNumber(
      List<Long> numbers, FirstSegmentMarker marker, WalIndex index) {
    OptionalLong markedNumber = marker.findNumber();
    if (markedNumber.isPresent() && index.isFirstSegmentMarked()) {
      return Math.min(markedNumber.getAsLong(), index.getLogStartSegment());
    }
    return numbers.stream()
        .filter(number -> number >= markedNumber.orElse(0))
        .reduce(index.getLogStartSegment(), Math::min);
  }

  /** A missing segment is marked as damaged, and expires with the next one that exists. */
  private static void addSealedSegments(
      WalDirectory directory,
      Segments segments,
      BackdateMarkers backdateMarkers,
      List<Long> numbers,
      long activeNumber)
      throws IOException {
    for (long number = segments.getFirstNumber(); number < activeNumber; number++) {
      int index = Collections.binarySearch(numbers, number);
      boolean isMissing = index < 0;
      Path path = directory.getSegmentPath(isMissing ? numbers.get(-index - 1) : number);
      FileSystem.Attributes file = Objects.requireNonNull(directory.files().findAttributes(path));
      segments.sealActive(
          isMissing ? 0 : file.sizeBytes(),
          backdateMarkers.limitWriteMillis(number, file.modifiedMillis()));
      if (isMissing) {
        segments.markDamaged(
            number, new DamagedDataException(directory.getSegmentPath(number) + " is missing"));
      }
    }
  }

  /** Scans the newest segment that has a frame. Those after it were only prepared, or are lost. */
  private static SegmentScanner.Result scanActiveSegment(
      WalDirectory directory, List<Long> numbers, DamageCounter damageCounter) throws IOException {
    DamagedDataException loss = null;
    for (long number = numbers.isEmpty() ? -1 : numbers.getLast();
        number >= 0 && number >= numbers.getFirst();
        number--) {
      SegmentScanner.Result result;
      try {
        result = scanSegment(directory, number);
      } catch (DamagedDataException damage) {
        loss = Objects.requireNonNullElse(loss, damage);
        continue;
      }
      if (result.hasFrames()) {
        if (loss == null && directory.files().exists(directory.getLossMarkerPath(number))) {
          loss =
              new DamagedDataException(
                  "an earlier start found the WAL damaged after segment " + number);
        }
        return loss == null ? result : result.withLostCommits(loss);
      }
      if (result.damage() != null) {
        damageCounter.recordUnusedFile(result.damage());
      }
    }
    throw loss != null
        ? loss
        : new DamagedDataException(directory.path() + " has no WAL segment with a checkpoint");
  }

  private static SegmentScanner.Result scanSegment(WalDirectory directory, long number)
      throws IOException {
    Path path = directory.getSegmentPath(number);
    byte[] bytes;
    try (FileHandle file = directory.openFile(path)) {
      bytes = file.readBytes(0, Integer.MAX_VALUE);
    }
    try {
      SegmentFormat.decodeHeader(bytes, path);
    } catch (DamagedDataException damage) {
      FileOwner owner = findNeighborOwner(directory, number);
      if (owner == null) {
        throw damage;
      }
      return SegmentScanner.scanWithoutHeader(bytes, path, owner, number, damage);
    }
    SegmentScanner.Result result = SegmentScanner.scan(bytes, path);
    result.header().checkNumber(number, path);
    return result;
  }

  private static @Nullable FileOwner findNeighborOwner(WalDirectory directory, long number)
      throws IOException {
    for (long neighborNumber : List.of(number - 1, number + 1)) {
      try {
        return directory.readHeader(neighborNumber).owner();
      } catch (DamagedDataException damage) {
        // That segment has expired or was never prepared, or its own recovery reports it.
      }
    }
    return null;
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
