package dev.pawl.engine.leader;

import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.LogLines;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The last lines that guests logged on this leader. They are not replicated or stored. */
final class GuestLogs implements CallbackContext.LogSink {
  private static final int MAX_LINES_PER_STREAM = 32;

  private final Scheduler scheduler;
  private final Int2ObjectHashMap<Deque<LogLine>> linesByStreamId = new Int2ObjectHashMap<>();
  private @Nullable ActiveStream stream;
  private String moduleName = "";
  private Invocation invocation = new Invocation();

  GuestLogs(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the sink for the next callback. */
  CallbackContext.LogSink openSink(
      ActiveStream stream, ActiveModule module, Invocation invocation) {
    this.stream = stream;
    this.moduleName = module.getName();
    this.invocation = invocation;
    return this;
  }

  @Override
  public void accept(Slice line) {
    if (stream == null || !stream.tenant().tryChargeLogLine(scheduler.getNowNanos())) {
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
            moduleName,
            invocation.getKey().decodeText(),
            line.decodeText()));
  }

  LogLines listLines(int streamId) {
    Deque<LogLine> lines = linesByStreamId.get(streamId);
    return new LogLines(lines == null ? List.of() : List.copyOf(lines));
  }
}
