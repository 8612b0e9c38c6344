package dev.pawl.verify.simulation.cluster;

import dev.pawl.protocol.Output;
import dev.pawl.verify.simulation.model.History;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Bounds the recorded time of the messages that are not part of the {@link History}. */
public final class ProbeTimes {
  private final Environment environment;
  private final Map<Long, Long> createdAtNanosByMessageId = new HashMap<>();

  /** From the creation of each output's message until the output's first delivery. */
  private final Map<GuestOutput, Interval> intervalsByOutput = new LinkedHashMap<>();

  ProbeTimes(Environment environment) {
    this.environment = environment;
  }

  public void addMessage(long messageId) {
    createdAtNanosByMessageId.put(messageId, environment.getNowNanos());
  }

  public void addOutput(Output output) {
    GuestOutput content = GuestOutput.decode(output.payload());
    if (content.kind() != GuestOutput.Kind.MESSAGE) {
      return;
    }
    Long createdAtNanos = createdAtNanosByMessageId.get(content.messageId());
    if (createdAtNanos == null) {
      throw Invariant.P1_EXACTLY_ONCE.createViolation("no probe sent the message of %s", content);
    }
    intervalsByOutput.putIfAbsent(content, new Interval(createdAtNanos, environment.getNowNanos()));
  }

  /** Call it once all clocks are corrected. */
  public void checkTimes() {
    intervalsByOutput.forEach(
        (content, interval) -> {
          long minTimeMillis = environment.getMinRecordedMillis(interval);
          long maxTimeMillis = environment.getMaxRecordedMillis(interval.endNanos());
          Invariant.RECORDED_TIME.require(
              minTimeMillis <= content.timeMillis() && content.timeMillis() <= maxTimeMillis,
              "expected a time in [%d, %d] in a probe's %s of %s",
              minTimeMillis,
              maxTimeMillis,
              content,
              interval);
        });
  }
}
