package dev.pawl.replication.transport;

import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.replication.EntryTypes;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.replication.transport.Message.Append;
import dev.pawl.replication.transport.Message.AppendAccepted;
import dev.pawl.replication.transport.Message.AppendRejected;
import dev.pawl.replication.transport.Message.FetchRequest;
import dev.pawl.replication.transport.Message.FetchResponse;
import dev.pawl.replication.transport.Message.HistoryCoverage;
import dev.pawl.replication.transport.Message.KeepAlive;
import dev.pawl.replication.transport.Message.KeepAliveResponse;
import dev.pawl.replication.transport.Message.PollRequest;
import dev.pawl.replication.transport.Message.PollResponse;
import dev.pawl.replication.transport.Message.RecoveryTarget;
import dev.pawl.replication.transport.Message.SnapshotChunk;
import dev.pawl.replication.transport.Message.SnapshotResponse;
import dev.pawl.replication.transport.Message.TimeoutNow;
import dev.pawl.replication.transport.Message.VolumeStatus;
import dev.pawl.replication.transport.Message.VoteRequest;
import dev.pawl.replication.transport.Message.VoteResponse;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Decodes what {@link FrameWriter} wrote, all of it before any message is handled. */
public final class FrameReader {
  /** A decoded frame, with the sender's wall clock and health at the time of sending. */
  public record Frame(
      long epochMillis,
      int syncDelayMillis,
      StallStatus stallStatus,
      int loadPercent,
      boolean isStopping,
      List<Envelope> envelopes) {}

  private final WireReader fields;
  private final WireReader payloads;

  private FrameReader(WireReader fields, WireReader payloads) {
    this.fields = fields;
    this.payloads = payloads;
  }

  /** Returns whether the header of {@code frame} says that it holds only keep-alives. */
  public static boolean isDeferrable(byte[] frame) {
    return frame.length > 1 && frame[1] == 1;
  }

  /** Throws {@link MalformedDataException} if {@code frame} does not follow the format. */
  public static Frame decode(int senderId, byte[] frame) {
    WireReader reader = new WireReader(frame);
    int version = reader.readByte();
    if (version != FrameWriter.FORMAT_VERSION) {
      throw new MalformedDataException("replication frame has unknown format version " + version);
    }
    reader.skip(1); // isDeferrable
    int payloadOffset = reader.readInt();
    long epochMillis = reader.readLong();
    int syncDelayMillis = reader.readInt();
    StallStatus stallStatus = new StallStatus(reader.readInt(), reader.readBoolean());
    int loadPercent = reader.readByte();
    boolean isStopping = reader.readBoolean();
    int fieldOffset = reader.skip(payloadOffset - reader.getPosition());
    WireReader fields = new WireReader(frame, fieldOffset, payloadOffset);
    List<Envelope> envelopes = new FrameReader(fields, reader).readEnvelopes(senderId);
    if (reader.hasRemaining()) {
      throw new MalformedDataException(
          "replication frame has " + reader.getRemaining() + " trailing bytes");
    }
    return new Frame(epochMillis, syncDelayMillis, stallStatus, loadPercent, isStopping, envelopes);
  }

  private List<Envelope> readEnvelopes(int senderId) {
    List<Envelope> envelopes = new ArrayList<>();
    long senderBootId = 0;
    long receiverBootId = 0;
    while (fields.hasRemaining()) {
      int groupId = fields.readCount();
      long term = readNonNegative();
      senderBootId ^= fields.readVarint();
      receiverBootId ^= fields.readVarint();
      Message message = readMessage(term);
      envelopes.add(new Envelope(senderId, groupId, term, senderBootId, receiverBootId, message));
    }
    return envelopes;
  }

  private Message readMessage(long term) {
    int type = fields.readByte();
    return switch (type) {
      case FrameWriter.POLL_REQUEST -> new PollRequest(readNonNegative(), readNonNegative());
      case FrameWriter.POLL_RESPONSE ->
          new PollResponse(readNonNegative(), VoterState.readFrom(fields), fields.readBoolean());
      case FrameWriter.PROVEN_POLL_REQUEST ->
          new PollRequest(readNonNegative(), readNonNegative(), fields.readLong());
      case FrameWriter.CONFIRMING_POLL_RESPONSE ->
          new PollResponse(
              readNonNegative(),
              VoterState.readFrom(fields),
              fields.readBoolean(),
              Electorate.readFrom(fields));
      case FrameWriter.LINEAGE_REQUEST ->
          new Message.LineageRequest(readNonNegative(), fields.readLong(), fields.readBoolean());
      case FrameWriter.LINEAGE_RESPONSE ->
          new Message.LineageResponse(readNonNegative(), fields.readLong(), fields.readBoolean());
      case FrameWriter.LINEAGE_RESET ->
          new Message.LineageReset(fields.readCount(), fields.readLong(), fields.readBoolean());
      case FrameWriter.VOTE_REQUEST ->
          new VoteRequest(readPhase(), readPosition(), Electorate.readFrom(fields));
      case FrameWriter.VOTE_RESPONSE, FrameWriter.BOUNDED_VOTE_RESPONSE ->
          new VoteResponse(
              readPhase(),
              readNonNegative(),
              fields.readBoolean(),
              VoterState.readFrom(fields),
              type == FrameWriter.VOTE_RESPONSE
                  ? null
                  : new Message.TakeoverBound(readNonNegative(), Membership.readNodeIds(fields)));
      case FrameWriter.APPEND -> readAppend(term);
      case FrameWriter.APPEND_ACCEPTED ->
          new AppendAccepted(
              readNonNegative(),
              readNonNegative(),
              readNonNegative(),
              readNonNegative(),
              fields.readBoolean(),
              fields.readBoolean());
      case FrameWriter.APPEND_REJECTED ->
          new AppendRejected(readNonNegative(), readPosition(), readPosition());
      case FrameWriter.KEEP_ALIVE -> new KeepAlive(readNonNegative());
      case FrameWriter.VOLUME_STATUS ->
          new VolumeStatus(
              fields.readBoolean(), fields.readBoolean(), readNonNegative(), readNonNegative());
      case FrameWriter.FREE_SPACE_REPORT -> new Message.FreeSpaceReport(readNonNegative());
      case FrameWriter.MEMORY_REPORT -> new Message.MemoryReport(readNonNegative());
      case FrameWriter.APPLY_LAG -> new Message.ApplyLag(readNonNegative(), fields.readBoolean());
      case FrameWriter.KEEP_ALIVE_RESPONSE -> new KeepAliveResponse();
      case FrameWriter.FETCH_REQUEST -> readFetchRequest();
      case FrameWriter.FETCH_RESPONSE ->
          new FetchResponse(readFetchRequest(), readList(this::readPayload));
      case FrameWriter.HISTORY_REQUEST -> new Message.HistoryRequest(readPosition(), 0);
      case FrameWriter.SNAPSHOT_HISTORY_REQUEST ->
          new Message.HistoryRequest(readPosition(), readNonNegative());
      case FrameWriter.HISTORY_RESPONSE -> readHistoryResponse();
      case FrameWriter.TIMEOUT_NOW -> new TimeoutNow();
      case FrameWriter.SNAPSHOT_CHUNK ->
          new SnapshotChunk(
              readNonNegative(),
              readNonNegative(),
              readPosition(),
              fields.readBoolean(),
              fields.readBoolean(),
              readList(() -> new KeyValue(readPayload(), readPayload())));
      case FrameWriter.SNAPSHOT_RESPONSE ->
          new SnapshotResponse(readNonNegative(), readNonNegative(), fields.readBoolean());
      default -> throw new MalformedDataException("unknown replication message type " + type);
    };
  }

  private Append readAppend(long term) {
    long probeId = readNonNegative();
    LogPosition previous = readPosition();
    long commitIndex = readNonNegative();
    long confirmationRound = readNonNegative();
    boolean isResponseRequested = fields.readBoolean();
    RecoveryTarget target =
        fields.readBoolean()
            ? new RecoveryTarget(Electorate.readFrom(fields), readNonNegative())
            : null;
    List<LogEntry> entries = readEntries(previous, term, LogEntry.COMMAND_WITHOUT_INPUTS);
    return new Append(
        probeId, previous, commitIndex, confirmationRound, isResponseRequested, target, entries);
  }

  private List<LogEntry> readEntries(LogPosition previous, long maxTerm, byte maxType) {
    List<LogEntry> entries = new ArrayList<>();
    long minTerm = previous.term();
    for (int remaining = fields.readCount(); remaining > 0; remaining--) {
      long index = previous.index() + entries.size() + 1;
      long term = fields.readVarint();
      int type = fields.readByte();
      if (term < minTerm || term > maxTerm || type > maxType) {
        throw new MalformedDataException(
            "entry %d has type %d and term %d; expected a known type and a term in [%d, %d]"
                .formatted(index, type, term, minTerm, maxTerm));
      }
      byte[] payload = readPayload();
      if (type == EntryTypes.MEMBERSHIP && Membership.decode(payload).voters().isEmpty()) {
        throw new MalformedDataException("membership entry " + index + " has no voters");
      }
      entries.add(new LogEntry(index, term, (byte) type, payload));
      minTerm = term;
    }
    return entries;
  }

  private Message.HistoryResponse readHistoryResponse() {
    LogPosition successor = readPosition();
    boolean isBehind = fields.readBoolean();
    long writeMillis = readNonNegative();
    long previousIndex = readNonNegative();
    List<LogEntry> entries =
        readEntries(new LogPosition(0, previousIndex), successor.term(), LogEntry.EXTRACT);
    if (previousIndex + entries.size() + 1 != successor.index()) {
      throw new MalformedDataException("history does not end before entry " + successor.index());
    }
    if (entries.size() > 1 && entries.stream().anyMatch(it -> it.type() == LogEntry.EXTRACT)) {
      throw new MalformedDataException("history has an extract beside other entries");
    } else if (!entries.isEmpty()) {
      return new Message.HistoryResponse(
          successor, new HistoryChunk(entries.reversed(), writeMillis), HistoryCoverage.UNKNOWN);
    }
    HistoryCoverage coverage =
        writeMillis == FrameWriter.COMPLETE_HISTORY_MARK
            ? HistoryCoverage.COMPLETE
            : HistoryCoverage.UNKNOWN;
    return new Message.HistoryResponse(
        successor, HistoryChunk.EMPTY, isBehind ? HistoryCoverage.BEHIND : coverage);
  }

  private FetchRequest readFetchRequest() {
    List<LogPosition> positions = readList(this::readPosition);
    if (positions.isEmpty()) {
      throw new MalformedDataException("fetch request names no entry");
    }
    return new FetchRequest(positions);
  }

  private <T> List<T> readList(Supplier<T> readElement) {
    List<T> elements = new ArrayList<>();
    for (int remaining = fields.readCount(); remaining > 0; remaining--) {
      elements.add(readElement.get());
    }
    return elements;
  }

  private byte[] readPayload() {
    int offset = payloads.skip(fields.readCount());
    return Arrays.copyOfRange(payloads.getArray(), offset, payloads.getPosition());
  }

  private Message.VotePhase readPhase() {
    int code = fields.readByte();
    if (code >= Message.VotePhase.ALL.size()) {
      throw new MalformedDataException("unknown vote phase " + code);
    }
    return Message.VotePhase.ALL.get(code);
  }

  private LogPosition readPosition() {
    return new LogPosition(readNonNegative(), readNonNegative());
  }

  private long readNonNegative() {
    long value = fields.readVarint();
    if (value < 0) {
      throw new MalformedDataException("expected a term, index or counter, found " + value);
    }
    return value;
  }
}
