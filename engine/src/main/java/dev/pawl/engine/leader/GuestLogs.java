package dev.pawl.engine.leader;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.LogLines;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** The last lines that guests logged on this leader. They are not replicated or stored. */
final class GuestLogs implements CallbackContext.LogSink {
  private static final int MAX_LINES_PER_STREAM = 32;

  private final LoopServices loop;
  private final Int2ObjectHashMap<Deque<LogLine>> linesByStreamId = new Int2ObjectHashMap<>();
  private Invocation invocation = new Invocation();
  private int streamId;
  private int moduleId;

  GuestLogs(LoopServices loop) {
    this.loop = loop;
  }

  /** Attributes the following lines to a callback. */
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a G1 barrier with a fence.
  void setCallback(ActiveStream stream, ActiveModule module, Invocation newInvocation) {
    if (invocation != newInvocation) {
      invocation = newInvocation;
    }
    streamId = stream.id();
    moduleId = module.getId();
  }

  @Override
  public void accept(Slice line) {
    ActiveStream stream = loop.directory().get(streamId);

    if (!stream.tenant().tryChargeLogLine(loop.scheduler().getNowNanos())) {
      return;
    }
    Deque<LogLine> lines =
        linesByStreamId.computeIfAbsent(stream.id(), (int _) -> new ArrayDeque<>());
    if (lines.size() == MAX_LINES_PER_STREAM) {
      lines.removeFirst();
    }
    lines.add(
        new LogLine(
            invocation.getTimeMillis(),
            requireNonNull(stream.findModule(moduleId)).getName(),
            invocation.getKey().decodeText(),
            line.decodeText()));
  }

  LogLines listLines(int streamId) {
    Deque<LogLine> lines = linesByStreamId.get(streamId);
    return new LogLines(lines == null ? List.of() : List.copyOf(lines));
  }
}
