package dev.pawl.storage.wal.reader;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.HistorySplitter;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.wal.segments.LogState;
import dev.pawl.storage.wal.segments.RecordCodec;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.SegmentFrames;
import dev.pawl.storage.wal.segments.WalDirectory;
import dev.pawl.storage.wal.segments.WalIndex;
import dev.pawl.storage.wal.segments.WalRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Copies some owners' parts of one sealed segment to {@link ExtractFiles}. */
final class SegmentExtractor {
  /** A file ends with the entry that brings it to this size, which bounds the memory of reads. */
  private static final int FILE_BYTES = 1 << 20;

  private static final int READ_BYTES = 1 << 20;

  private final ExtractFiles files;
  private final HistorySplitter splitter;
  private final IntPredicate ownerFilter;
  private final Map<Integer, HistoryExtracts.Chain> chainsByOwnerId;
  private final long startMillis;
  private final long writeMillis;
  private final Map<Integer, WireWriter> entriesByOwnerId = new TreeMap<>();
  private long bufferedBytes;

  /** It extends {@code chainsByOwnerId}. The segment spans the two times. */
  SegmentExtractor(
      ExtractFiles files,
      HistorySplitter splitter,
      IntPredicate ownerFilter,
      Map<Integer, HistoryExtracts.Chain> chainsByOwnerId,
      long startMillis,
      long writeMillis) {
    this.files = files;
    this.splitter = splitter;
    this.ownerFilter = ownerFilter;
    this.chainsByOwnerId = chainsByOwnerId;
    this.startMillis = startMillis;
    this.writeMillis = writeMillis;
  }

  /** Returns false if the end of the segment is unknown, inputs are missing or space is. */
  boolean tryExtractSegment(WalDirectory directory, long number) throws IOException {
    Path path = directory.getSegmentPath(number);
    SegmentFormat.Header header = directory.readHeader(number);
    header.checkNumber(number, path);
    OptionalInt endOffset = directory.findEarlyEndOffset(number, Integer.MAX_VALUE);
    if (endOffset.isEmpty()) {
      return false;
    }
    try (FileHandle file = directory.openFile(path)) {
      SegmentFrames frames =
          new SegmentFrames(path, header, endOffset.getAsInt(), READ_BYTES, file::readBytes);
      WalIndex index = new WalIndex();
      while (frames.hasNextFrame()) {
        for (WireReader records = frames.readFrame(); records.hasRemaining(); ) {
          int offset = frames.getOffset(records);
          long position = SegmentFormat.toPosition(number, offset);
          WireReader body = SegmentFormat.readRecord(records, header.getStamp(offset));
          if (RecordCodec.isCheckpoint(body)) {
            index = RecordCodec.decodeCheckpoint(body);
          } else if (RecordCodec.decode(body, position).record() instanceof WalRecord.Entry record
              && !tryAddEntry(record, index.getGroup(record.groupId()).getState(), position)) {
            return false;
          }
        }
      }
    }
    return tryWriteFile(SegmentFormat.toPosition(number, endOffset.getAsInt()));
  }

  /** Of {@code state}, only the last ordinal is current. */
  private boolean tryAddEntry(WalRecord.Entry record, LogState state, long position)
      throws IOException {
    state.skipOrdinal();
    LogEntry entry = record.entry();
    if (entry.type() != LogEntry.COMMAND) {
      return !entry.isCommand();
    }
    splitter
        .splitCommand(record.groupId(), entry.payload(), ownerFilter)
        .forEach(
            (ownerId, part) -> {
              WireWriter entries = entriesByOwnerId.computeIfAbsent(ownerId, _ -> new WireWriter());
              ExtractSection.encodeEntry(
                  entries, record.groupId(), state.getLastOrdinal(), entry.index(), part);
              bufferedBytes += part.length;
            });
    return bufferedBytes < FILE_BYTES || tryWriteFile(position);
  }

  private boolean tryWriteFile(long id) throws IOException {
    List<ExtractSection> sections = new ArrayList<>();
    entriesByOwnerId.forEach(
        (ownerId, entries) -> {
          HistoryExtracts.Chain chain =
              chainsByOwnerId.getOrDefault(
                  ownerId, new HistoryExtracts.Chain(ExtractSection.NO_FILE, startMillis));
          sections.add(new ExtractSection(ownerId, chain.lastFileId(), entries.toByteArray()));
          chainsByOwnerId.put(ownerId, new HistoryExtracts.Chain(id, chain.startMillis()));
        });
    entriesByOwnerId.clear();
    bufferedBytes = 0;
    return sections.isEmpty() || files.tryWriteSections(id, writeMillis, sections);
  }
}
