package dev.pawl.cli;

import dev.pawl.client.NamedSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.input.IncompleteRowException;
import dev.pawl.input.InputRow;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.MarkedMessage;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Sends an input through a named source, with {@link InputRow#sequence} as sequences.
 *
 * <p>Each message carries a checksum of the whole input up to its line, so a partition's mark
 * vouches for every line before it. Nothing is sent until the input has matched the marks of all
 * available partitions. The lines before the last mark that an interrupted run left unapplied wait
 * in memory until then.
 */
final class ResumableSend {
  private record CheckedRow(InputRow row, int checksum) {}

  /** More than an interrupted run can have had in flight. */
  private static final long MAX_HELD_BYTES = ProducerOptions.DEFAULT.bufferBytes();

  private static final int HELD_ROW_OVERHEAD_BYTES = 80;

  private final String sourceName;
  private final int streamId;
  private final Partitioner partitioner;
  private final NamedSource source;
  private final PacedBuffer buffer;
  private final CRC32C runningChecksum = new CRC32C();

  /** The last line that was sent to each partition whose mark could not be checked in advance. */
  private final Map<Integer, Long> lastSequencesByUnopenedPartition = new TreeMap<>();

  private boolean isAtEnd;

  ResumableSend(
      PawlClient client, Producer producer, int streamId, String sourceName, PacedBuffer buffer) {
    this.sourceName = sourceName;
    this.streamId = streamId;
    this.buffer = buffer;
    partitioner = client.getRouting().partitioner();
    source = producer.openSource(streamId, sourceName);
  }

  /** May be called again with another reader, if the input did not match the marks. */
  void sendAll(RowReader reader) throws IOException {
    runningChecksum.reset();
    isAtEnd = false;
    for (CheckedRow held : verifyMarks(reader)) {
      if (!sendRow(held)) {
        return;
      }
    }
    for (InputRow row; !isAtEnd && (row = reader.readRow()) != null; ) {
      if (!sendRow(addChecksum(row))) {
        return;
      }
    }
  }

  /** Throws if a partition that opened late took lines for duplicates of a line that never came. */
  void verifyLateMarks() {
    lastSequencesByUnopenedPartition.forEach(
        (partition, lastSequence) -> {
          SourceMark mark = source.findMark(partition);
          if (mark != null
              && lastSequence != Sources.NO_SEQUENCE
              && lastSequence < mark.sequence()) {
            throw new PawlException(
                ErrorCode.SOURCE_MISMATCH,
                "this input lacks line %d of the one that source '%s' sent before, so its lines for partition %d were not applied"
                    .formatted(mark.sequence(), sourceName, partition));
          }
        });
  }

  /** Reads up to the last mark, and returns the rows until there that are not applied yet. */
  private List<CheckedRow> verifyMarks(RowReader reader) throws IOException {
    PriorityQueue<MarkedMessage> unmatchedMarks =
        new PriorityQueue<>(Comparator.comparingLong(MarkedMessage::sequence));
    Map<Integer, SourceMark> marksByPartition = new HashMap<>();
    lastSequencesByUnopenedPartition.clear();
    for (int partition = 1; partition <= partitioner.partitionCount(); partition++) {
      SourceMark mark = source.findMark(partition);
      if (mark == null) {
        lastSequencesByUnopenedPartition.put(partition, Sources.NO_SEQUENCE);
      } else {
        marksByPartition.put(partition, mark);
      }
    }
    // Several partitions may have the same filter.
    marksByPartition.values().stream()
        .flatMap(mark -> mark.listMessages().stream())
        .distinct()
        .forEach(unmatchedMarks::add);
    List<CheckedRow> heldRows = new ArrayList<>();
    long heldBytes = 0;
    long appliedCount = 0;
    for (MarkedMessage nextMark; (nextMark = unmatchedMarks.peek()) != null; ) {
      InputRow row = readMarkedRow(reader, nextMark);
      if (row == null) {
        throw createMismatch("ends before line " + nextMark.sequence() + " of");
      }
      CheckedRow checked = addChecksum(row);
      if (!isApplied(row, marksByPartition)) {
        heldRows.add(checked);
        heldBytes += row.key().length + row.payload().length + HELD_ROW_OVERHEAD_BYTES;
      } else if (!row.isHeader()) {
        appliedCount++;
      }
      if (row.sequence() == nextMark.sequence() && checked.checksum() == nextMark.checksum()) {
        unmatchedMarks.remove();
      } else if (heldBytes > MAX_HELD_BYTES && !lastSequencesByUnopenedPartition.isEmpty()) {
        throw new PawlException(
            ErrorCode.UNAVAILABLE,
            "partitions %s did not answer, so nothing was sent; run the command again"
                .formatted(lastSequencesByUnopenedPartition.keySet()));
      } else if (row.sequence() >= nextMark.sequence() || heldBytes > MAX_HELD_BYTES) {
        throw createMismatch("differs at or before line " + nextMark.sequence() + " from");
      }
    }
    buffer.getTracker().addSkipped(appliedCount);
    return heldRows;
  }

  private boolean isApplied(InputRow row, Map<Integer, SourceMark> marksByPartition) {
    long keyHash = partitioner.computeKeyHash(streamId, row.key(), 0, row.key().length);
    SourceMark mark = marksByPartition.get(partitioner.getPartition(keyHash));
    return mark != null
        && (row.sequence() <= mark.sequence()
            || mark.filters().stream()
                .anyMatch(filter -> filter.coversMessage(keyHash, row.sequence())));
  }

  /** A last row with no line break counts if an earlier run has sent it as complete. */
  private @Nullable InputRow readMarkedRow(RowReader reader, MarkedMessage mark)
      throws IOException {
    try {
      return reader.readRow();
    } catch (IncompleteRowException e) {
      isAtEnd = true;
      InputRow row = e.findRow();
      return row != null && row.sequence() == mark.sequence() ? row : null;
    }
  }

  private CheckedRow addChecksum(InputRow row) {
    byte[] sequence = new byte[Long.BYTES];
    Bytes.putLong(sequence, 0, row.sequence());
    runningChecksum.update(sequence);
    row.toMessage().updateChecksum(runningChecksum);
    return new CheckedRow(row, (int) runningChecksum.getValue());
  }

  private boolean sendRow(CheckedRow checked) {
    if (!lastSequencesByUnopenedPartition.isEmpty() && !checked.row().isHeader()) {
      lastSequencesByUnopenedPartition.replace(
          partitioner.getPartition(streamId, checked.row().key()), checked.row().sequence());
    }
    return checked.row().isHeader()
        || buffer.tryAdd(
            checked.row(),
            (target, row) ->
                target.add(
                    source, row.sequence(), checked.checksum(), row.toMessage(), row.lineNumber()));
  }

  private PawlException createMismatch(String relation) {
    return new PawlException(
        ErrorCode.SOURCE_MISMATCH,
        ("this input %s the one that source '%s' sent before, so nothing was sent;"
                + " use another --source for a different input")
            .formatted(relation, sourceName));
  }
}
