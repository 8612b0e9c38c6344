package dev.pawl.replication.transport;

import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.Lineage;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.transport.Message.Append;
import dev.pawl.replication.transport.Message.AppendAccepted;
import dev.pawl.replication.transport.Message.AppendRejected;
import dev.pawl.replication.transport.Message.FetchRequest;
import dev.pawl.replication.transport.Message.FetchResponse;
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
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the messages for one peer into a frame.
 *
 * <pre>
 * version:u8  isDeferrable:u8  payloadOffset:i32  epochMillis:i64  health  message...  payload...
 * health = syncDelayMillis:i32  recentStallMillis:i32  isStallRepeated:u8  loadPercent:u8
 *          isStopping:u8
 * message = groupId  term  senderBootId^previous  receiverBootId^previous  type:u8  fields
 * </pre>
 *
 * <p>Other integers are varints. A boot id is XORed with that of the previous message, so it
 * usually takes one byte. Payloads follow the messages, so each is copied once, into an array of
 * the exact size.
 */
public final class FrameWriter {
  static final int FORMAT_VERSION = 3;
  static final int POLL_REQUEST = 0;
  static final int POLL_RESPONSE = 1;
  static final int VOTE_REQUEST = 2;
  static final int VOTE_RESPONSE = 3;
  static final int APPEND = 4;
  static final int APPEND_ACCEPTED = 5;
  static final int APPEND_REJECTED = 6;
  static final int TIMEOUT_NOW = 7;
  static final int SNAPSHOT_CHUNK = 8;
  static final int SNAPSHOT_RESPONSE = 9;
  static final int KEEP_ALIVE = 10;
  static final int KEEP_ALIVE_RESPONSE = 11;
  static final int FETCH_REQUEST = 12;
  static final int FETCH_RESPONSE = 13;
  static final int VOLUME_STATUS = 14;
  static final int HISTORY_REQUEST = 15;
  static final int HISTORY_RESPONSE = 16;
  static final int FREE_SPACE_REPORT = 17;
  static final int MEMORY_REPORT = 21;
  static final int PROVEN_POLL_REQUEST = 24;
  static final int CONFIRMING_POLL_RESPONSE = 25;
  static final int LINEAGE_REQUEST = 26;
  static final int LINEAGE_RESPONSE = 27;
  static final int LINEAGE_RESET = 28;
  static final int BOUNDED_VOTE_RESPONSE = 29;
  static final int SNAPSHOT_HISTORY_REQUEST = 30;
  static final int APPLY_LAG = 31;

  /** In place of the time of an empty chunk of history. */
  static final long COMPLETE_HISTORY_MARK = 1;

  private static final int HEADER_BYTES = 25;

  private final WireWriter fields = new WireWriter();
  private final List<byte[]> payloads = new ArrayList<>();
  private int payloadBytes;
  private long senderBootId;
  private long receiverBootId;
  private boolean isDeferrable = true;

  /** Returns the size of the messages added so far. */
  public int getSizeBytes() {
    return fields.getSize() + payloadBytes;
  }

  public void add(Envelope envelope) {
    fields.writeVarint(envelope.groupId()).writeVarint(envelope.term());
    fields.writeVarint(envelope.senderBootId() ^ senderBootId);
    fields.writeVarint(envelope.receiverBootId() ^ receiverBootId);
    senderBootId = envelope.senderBootId();
    receiverBootId = envelope.receiverBootId();
    isDeferrable &= envelope.message().isKeepAlive();
    writeMessage(envelope.message());
  }

  /** Returns the frame, and starts the next one. */
  public byte[] finish(
      long epochMillis,
      int syncDelayMillis,
      StallStatus stallStatus,
      int loadPercent,
      boolean isStopping) {
    WireWriter header = new WireWriter(HEADER_BYTES);
    header.writeByte(FORMAT_VERSION).writeBoolean(isDeferrable);
    header.writeInt(HEADER_BYTES + fields.getSize());
    header.writeLong(epochMillis).writeInt(syncDelayMillis);
    header.writeInt(stallStatus.recentMillis()).writeBoolean(stallStatus.isRepeated());
    header.writeByte(loadPercent).writeBoolean(isStopping);
    WireWriter frame = new WireWriter(HEADER_BYTES + getSizeBytes());
    frame.writeRaw(header.getArray(), 0, HEADER_BYTES);
    frame.writeRaw(fields.getArray(), 0, fields.getSize());
    for (byte[] payload : payloads) {
      frame.writeRaw(payload, 0, payload.length);
    }
    fields.truncate(0);
    payloads.clear();
    payloadBytes = 0;
    senderBootId = 0;
    receiverBootId = 0;
    isDeferrable = true;
    return frame.getArray();
  }

  private void writeMessage(Message message) {
    switch (message) {
      case PollRequest request -> {
        boolean isProven = request.lineageId() != Lineage.NO_ID;
        fields.writeByte(isProven ? PROVEN_POLL_REQUEST : POLL_REQUEST);
        fields.writeVarint(request.round()).writeVarint(request.membershipVersion());
        if (isProven) {
          fields.writeLong(request.lineageId());
        }
      }
      case PollResponse response -> {
        Electorate confirmation = response.confirmation();
        fields.writeByte(confirmation == null ? POLL_RESPONSE : CONFIRMING_POLL_RESPONSE);
        response.state().writeTo(fields.writeVarint(response.round()));
        fields.writeBoolean(response.hasLatentDamage());
        if (confirmation != null) {
          confirmation.writeTo(fields);
        }
      }
      case Message.LineageRequest request -> {
        fields.writeByte(LINEAGE_REQUEST).writeVarint(request.round());
        fields.writeLong(request.lineageId()).writeBoolean(request.isCounterRequest());
      }
      case Message.LineageResponse response ->
          fields
              .writeByte(LINEAGE_RESPONSE)
              .writeVarint(response.round())
              .writeLong(response.lineageId())
              .writeBoolean(response.isWarm());
      case Message.LineageReset reset -> {
        fields.writeByte(LINEAGE_RESET).writeVarint(reset.nodeId());
        fields.writeLong(reset.bootId()).writeBoolean(reset.isDone());
      }
      case VoteRequest request -> {
        fields.writeByte(VOTE_REQUEST).writeByte(Message.VotePhase.ALL.indexOf(request.phase()));
        request.last().writeTo(fields);
        request.electorate().writeTo(fields);
      }
      case VoteResponse response -> {
        Message.TakeoverBound bound = response.bound();
        fields.writeByte(bound == null ? VOTE_RESPONSE : BOUNDED_VOTE_RESPONSE);
        fields.writeByte(Message.VotePhase.ALL.indexOf(response.phase()));
        fields.writeVarint(response.requestTerm());
        fields.writeBoolean(response.isGranted());
        response.state().writeTo(fields);
        if (bound != null) {
          Membership.writeNodeIds(fields.writeVarint(bound.term()), bound.replicaIds());
        }
      }
      case Append append -> writeAppend(append);
      case AppendAccepted accepted -> {
        fields.writeByte(APPEND_ACCEPTED).writeVarint(accepted.verifiedIndex());
        fields.writeVarint(accepted.durableIndex()).writeVarint(accepted.unappliedCount());
        fields.writeVarint(accepted.confirmationRound()).writeBoolean(accepted.isNormal());
        fields.writeBoolean(accepted.isWarm());
      }
      case AppendRejected rejected -> {
        fields.writeByte(APPEND_REJECTED).writeVarint(rejected.probeId());
        rejected.hint().writeTo(fields);
        rejected.committed().writeTo(fields);
      }
      case KeepAlive keepAlive -> fields.writeByte(KEEP_ALIVE).writeVarint(keepAlive.commitIndex());
      case VolumeStatus status ->
          fields
              .writeByte(VOLUME_STATUS)
              .writeBoolean(status.isFull())
              .writeBoolean(status.isExhausted())
              .writeVarint(status.storeBytes())
              .writeVarint(status.tenantLimitBytes());
      case Message.FreeSpaceReport report ->
          fields.writeByte(FREE_SPACE_REPORT).writeVarint(report.freeBytes());
      case Message.MemoryReport report ->
          fields.writeByte(MEMORY_REPORT).writeVarint(report.limitPermille());
      case Message.ApplyLag lag ->
          fields
              .writeByte(APPLY_LAG)
              .writeVarint(lag.lagMillis())
              .writeBoolean(lag.isPauseRequested());
      case KeepAliveResponse _ -> fields.writeByte(KEEP_ALIVE_RESPONSE);
      case FetchRequest request -> {
        fields.writeByte(FETCH_REQUEST);
        writeFetchRequest(request);
      }
      case FetchResponse response -> {
        fields.writeByte(FETCH_RESPONSE);
        writeFetchRequest(response.request());
        fields.writeVarint(response.payloads().size());
        response.payloads().forEach(this::writePayload);
      }
      case Message.HistoryRequest request when request.lastTerm() > 0 -> {
        request.successor().writeTo(fields.writeByte(SNAPSHOT_HISTORY_REQUEST));
        fields.writeVarint(request.lastTerm());
      }
      case Message.HistoryRequest request ->
          request.successor().writeTo(fields.writeByte(HISTORY_REQUEST));
      case Message.HistoryResponse response -> {
        response.successor().writeTo(fields.writeByte(HISTORY_RESPONSE));
        // An empty chunk has no time, and release 0.2.0 ignores the value in its place.
        boolean isComplete = response.coverage() == Message.HistoryCoverage.COMPLETE;
        fields
            .writeBoolean(response.coverage() == Message.HistoryCoverage.BEHIND)
            .writeVarint(isComplete ? COMPLETE_HISTORY_MARK : response.chunk().writeMillis())
            .writeVarint(response.successor().index() - response.chunk().entries().size() - 1);
        writeEntries(response.chunk().entries().reversed());
      }
      case TimeoutNow _ -> fields.writeByte(TIMEOUT_NOW);
      case SnapshotChunk chunk -> writeSnapshotChunk(chunk);
      case SnapshotResponse response -> {
        fields.writeByte(SNAPSHOT_RESPONSE).writeVarint(response.transferId());
        fields.writeVarint(response.sequence()).writeBoolean(response.isFinished());
      }
    }
  }

  private void writeAppend(Append append) {
    fields.writeByte(APPEND).writeVarint(append.probeId());
    append.previous().writeTo(fields);
    fields.writeVarint(append.commitIndex()).writeVarint(append.confirmationRound());
    RecoveryTarget target = append.recoveryTarget();
    fields.writeBoolean(append.isResponseRequested()).writeBoolean(target != null);
    if (target != null) {
      target.electorate().writeTo(fields);
      fields.writeVarint(target.lastIndex());
    }
    writeEntries(append.entries());
  }

  private void writeEntries(List<LogEntry> entries) {
    fields.writeVarint(entries.size());
    for (LogEntry entry : entries) {
      fields.writeVarint(entry.term()).writeByte(entry.type());
      writePayload(entry.payload());
    }
  }

  private void writeFetchRequest(FetchRequest request) {
    fields.writeVarint(request.positions().size());
    request.positions().forEach(position -> position.writeTo(fields));
  }

  private void writeSnapshotChunk(SnapshotChunk chunk) {
    fields.writeByte(SNAPSHOT_CHUNK).writeVarint(chunk.transferId()).writeVarint(chunk.sequence());
    chunk.position().writeTo(fields);
    fields
        .writeBoolean(chunk.isForced())
        .writeBoolean(chunk.isShrinking())
        .writeVarint(chunk.rows().size());
    for (KeyValue row : chunk.rows()) {
      writePayload(row.key());
      writePayload(row.value());
    }
  }

  private void writePayload(byte[] payload) {
    fields.writeVarint(payload.length);
    payloads.add(payload);
    payloadBytes += payload.length;
  }
}
