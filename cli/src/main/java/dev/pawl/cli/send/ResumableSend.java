package dev.pawl.cli.send;

import dev.pawl.client.NamedSource;
import dev.pawl.client.Producer;
import dev.pawl.input.IncompleteRowException;
import dev.pawl.input.InputRow;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.MarkedMessage;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.wire.Bytes;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Sends an input through a named source, with {@link InputRow#sequence} as sequences.
 *
 * <p>Each message carries a checksum of the whole input up to its line, so a partition's mark
 * vouches for every line before it. Nothing is sent until the input has matched the marks of all
 * partitions. The lines before the last mark that an interrupted run left unapplied wait until
 * then.
 */
final class ResumableSend {
  private final String sourceName;

  private final NamedSource source;
  private final PacedBuffer buffer;
  private final CRC32C runningChecksum = new CRC32C();

  ResumableSend(Producer producer, int streamId, String sourceName, PacedBuffer buffer) {
    this.sourceName = sourceName;

    this.buffer = buffer;

    source = producer.openSource(streamId, sourceName);
    source.disableGapRecords();
  }

  /** May be called again with another reader, if the input did not match the marks. */
  void sendAll(RowReader reader) throws IOException {
    runningChecksum.reset();
    try (HeldRows heldRows = new HeldRows()) {
      verifyMarks(reader, heldRows);
      if (!heldRows.sendAll(this::sendRow)) {
        return;
      }
    }
    for (InputRow row; (row = reader.readRow()) != null; ) {
      if (!sendRow(row, addChecksum(row))) {
        return;
      }
    }
  }

  /** A message has one identity, so it would not be a duplicate of one with the same sequence. */
  static void requireNoSequence(InputRow row) {
    if (row.messageSequence() != Sources.NO_SEQUENCE) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "line %d: field \"sequence\" already makes a repeat safe; omit --source, or remove the field"
              .formatted(row.lineNumber()));
    }
  }

  /** Reads up to the last mark, and holds the rows until there that are not applied yet. */
  private void verifyMarks(RowReader reader, HeldRows heldRows) throws IOException {
    PriorityQueue<MarkedMessage> unmatchedMarks =
        new PriorityQueue<>(Comparator.comparingLong(MarkedMessage::sequence));
    List<SourceMark> marks = source.getMarks();
    // Several partitions may have the same filter.
    marks.stream()
        .flatMap(mark -> mark.listMessages().stream())
        .distinct()
        .forEach(unmatchedMarks::add);
    long appliedCount = 0;
    for (MarkedMessage nextMark; (nextMark = unmatchedMarks.peek()) != null; ) {
      InputRow row = readMarkedRow(reader);
      if (row == null) {
        throw createMismatch("ends before line " + nextMark.sequence() + " of");
      }
      int checksum = addChecksum(row);
      if (!isApplied(row)) {
        heldRows.add(row, checksum);
      } else if (!row.isHeader()) {
        appliedCount++;
      }
      if (row.sequence() == nextMark.sequence() && checksum == nextMark.checksum()) {
        unmatchedMarks.remove();
      } else if (row.sequence() >= nextMark.sequence()) {
        throw createMismatch("differs at or before line " + nextMark.sequence() + " from");
      }
    }
    buffer.getTracker().addSkipped(appliedCount);
  }

  private boolean isApplied(InputRow row) {
    long keyHash = source.getRouting().computeKeyHash(row.key(), 0, row.key().length);
    SourceMark mark = source.getMark(keyHash);
    return row.sequence() <= mark.sequence()
        || mark.filters().stream()
            .anyMatch(filter -> filter.coversMessage(keyHash, row.sequence()));
  }

  /**
   * An earlier run has sent the rows up to the last mark, so one with no line break was sent as
   * complete. The checksums show whether it is the same row.
   */
  private static @Nullable InputRow readMarkedRow(RowReader reader) throws IOException {
    try {
      return reader.readRow();
    } catch (IncompleteRowException e) {
      return e.findRow();
    }
  }

  private int addChecksum(InputRow row) {
    requireNoSequence(row);
    byte[] sequence = new byte[Long.BYTES];
    Bytes.putLong(sequence, 0, row.sequence());
    runningChecksum.update(sequence);
    row.toMessage().updateChecksum(runningChecksum);
    return (int) runningChecksum.getValue();
  }

  private boolean sendRow(InputRow row, int checksum) {
    return row.isHeader()
        || buffer.tryAdd(
            row,
            (target, _) ->
                target.add(source, row.sequence(), checksum, row.toMessage(), row.lineNumber()));
  }

  private PawlException createMismatch(String relation) {
    return new PawlException(
        ErrorCode.SOURCE_MISMATCH,
        ("this input %s the one that source '%s' sent before, so nothing was sent;"
                + " use another --source for a different input")
            .formatted(relation, sourceName));
  }
}
