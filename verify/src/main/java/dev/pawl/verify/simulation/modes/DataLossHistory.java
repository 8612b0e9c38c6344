package dev.pawl.verify.simulation.modes;

import dev.pawl.protocol.Output;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.GuestOutput;
import dev.pawl.verify.simulation.cluster.Invariant;
import java.util.HashMap;
import java.util.Map;

/** What the probes of a {@link DataLossRun} share: when losses were accepted, and every output. */
final class DataLossHistory {
  private record Content(String stream, String key, long generation, GuestOutput payload) {}

  private final Map<String, Content> contentsByOutputId = new HashMap<>();
  private long lastMessageId;
  private long acknowledgedCount;

  /** What was confirmed after this time must survive. */
  private long lossEndNanos = -1;

  long allocateMessageId() {
    return ++lastMessageId;
  }

  void onAcknowledged() {
    acknowledgedCount++;
  }

  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  void onLossAccepted() {
    lossEndNanos = Environment.NEVER;
  }

  void onRecovered(long nowNanos) {
    lossEndNanos = Math.min(lossEndNanos, nowNanos);
  }

  /** Returns whether an accepted loss may have taken what began at {@code startNanos}. */
  boolean mayBeLost(long startNanos) {
    return startNanos <= lossEndNanos;
  }

  void checkOutput(Output output) {
    Content content =
        new Content(
            output.stream(),
            output.key(),
            output.generation(),
            GuestOutput.decode(output.payload()));
    Content first = contentsByOutputId.computeIfAbsent(output.getId(), _ -> content);
    Invariant.NOTHING_REUSED_AFTER_LOSS.require(
        first.equals(content), "output %s was %s, and is now %s", output.getId(), first, content);
  }
}
