package dev.pawl.engine.execution;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.LogLines;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The last lines that guests logged on this leader. They are not replicated or stored. */
final class GuestLogs implements CallbackContext.LogSink {
  private static final int MAX_LINES_PER_STREAM = 32;

  /** Beyond this, the stream that has not logged for longest loses its lines. */
  private static final long MAX_BYTES = 512 << 10;

  /** The same on a node with little memory for each replica. One stream's lines fit. */
  private static final long MIN_BYTES = 128 << 10;

  private static final int LINE_OVERHEAD_BYTES = 160;

  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final NodeMemory memory;

  /** Ordered by when each stream last logged. */
  private final SequencedMap<Integer, Deque<LogLine>> linesByStreamId = new LinkedHashMap<>();

  private long sizeBytes;
  private Invocation invocation = new Invocation();
  private int streamId;
  private int moduleId;

  GuestLogs(StreamDirectory directory, Scheduler scheduler, NodeMemory memory) {
    this.directory = directory;
    this.scheduler = scheduler;
    this.memory = memory;
  }

  /** Attributes the following lines to a callback. */
  @SuppressWarnings("ReferenceEquality")
  // Storing a reference costs a G1 barrier with a fence.
  void setCallback(ActiveStream stream, ActiveModule module, Invocation newInvocation) {
    if (invocation != newInvocation) {
      invocation = newInvocation;
    }
    streamId = stream.id();
    moduleId = module.getId();
  }

  @Override
  public void accept(Slice line) {
    ActiveStream stream = directory.get(streamId);

    if (!stream.tenant().tryChargeLogLine(scheduler.getNowNanos())) {
      return;
    }
    Deque<LogLine> lines = linesByStreamId.computeIfAbsent(stream.id(), _ -> new ArrayDeque<>());
    linesByStreamId.putLast(stream.id(), lines);
    if (lines.size() == MAX_LINES_PER_STREAM) {
      release(lines.removeFirst());
    }
    lines.add(
        new LogLine(
            invocation.getTimeMillis(),
            requireNonNull(stream.findModule(moduleId)).getName(),
            invocation.getKey().decodeText(),
            line.decodeText()));
    sizeBytes += estimateBytes(lines.getLast());
    long maxBytes = Math.clamp(memory.getMarkBytesPerReplica() / 4, MIN_BYTES, MAX_BYTES);
    while (sizeBytes > maxBytes) {
      requireNonNull(linesByStreamId.pollFirstEntry()).getValue().forEach(this::release);
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void eraseKey(int erasedStreamId, String key) {
    Deque<LogLine> lines = linesByStreamId.get(erasedStreamId);
    if (lines != null) {
      lines.stream().filter(line -> line.key().equals(key)).forEach(this::release);
      lines.removeIf(line -> line.key().equals(key));
    }
  }

  void dropRemovedStreams() {
    for (int id : List.copyOf(linesByStreamId.keySet())) {
      if (directory.getDefinitions().findStream(id) == null) {
        requireNonNull(linesByStreamId.remove(id)).forEach(this::release);
      }
    }
  }

  private void release(LogLine line) {
    sizeBytes -= estimateBytes(line);
  }

  private static long estimateBytes(LogLine line) {
    return LINE_OVERHEAD_BYTES + 2L * (line.key().length() + line.text().length());
  }

  void readLines(Call call, int streamId) {
    Deque<LogLine> lines = linesByStreamId.getOrDefault(streamId, new ArrayDeque<>());
    call.reserveReply(lines.stream().mapToLong(GuestLogs::estimateBytes).sum() / Character.BYTES);
    call.replyAfterCommit(new LogLines(List.copyOf(lines)));
  }
}
