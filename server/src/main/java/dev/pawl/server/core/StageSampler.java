package dev.pawl.server.core;

import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Times the {@link Stage}s of some of a loop's batches. Only that loop calls it. */
final class StageSampler {
  /** A prime, so that batches that arrive in a fixed order of partitions are sampled evenly. */
  static final int SAMPLE_PERIOD = 17;

  private final Clock clock;
  private final StageLatencies latencies;
  private final LongConsumer onNodeLatency;
  private final List<Sample> executingSamples = new ArrayList<>();
  private long batchCount;

  /** {@code onNodeLatency} takes each sample of {@link Stage#NODE}, in nanoseconds. */
  StageSampler(Clock clock, StageLatencies latencies, LongConsumer onNodeLatency) {
    this.clock = clock;
    this.latencies = latencies;
    this.onNodeLatency = onNodeLatency;
  }

  /** Returns the session through which to answer a batch that is about to run. */
  ClientSession startBatch(ClientSession session, long arrivalNanos) {
    if (batchCount++ % SAMPLE_PERIOD != 0) {
      return session;
    }
    Sample sample = new Sample(session, arrivalNanos);
    sample.endStage(Stage.QUEUE);
    executingSamples.add(sample);
    return sample;
  }

  void onEntriesProposed() {
    executingSamples.forEach(sample -> sample.endStage(Stage.EXECUTION));
    executingSamples.clear();
  }

  /** One batch's view of its session, which notices the first answer. */
  private final class Sample implements ClientSession {
    private final ClientSession session;
    private final long arrivalNanos;
    private long stageStartNanos;
    private boolean isAnswered;

    Sample(ClientSession session, long arrivalNanos) {
      this.session = session;
      this.arrivalNanos = arrivalNanos;
      stageStartNanos = arrivalNanos;
    }

    void endStage(Stage stage) {
      long nowNanos = clock.getMonotonicNanos();
      latencies.recordDuration(stage, nowNanos - stageStartNanos);
      stageStartNanos = nowNanos;
    }

    @Override
    public void send(byte[] frame) {
      // A batch that is refused while it executes has no later stage.
      if (!isAnswered && !executingSamples.remove(this)) {
        endStage(Stage.COMMIT);
        latencies.recordDuration(Stage.NODE, stageStartNanos - arrivalNanos);
        onNodeLatency.accept(stageStartNanos - arrivalNanos);
      }
      isAnswered = true;
      session.send(frame);
    }

    @Override
    public Principal getPrincipal() {
      return session.getPrincipal();
    }

    @Override
    public boolean isOpen() {
      return session.isOpen();
    }
  }
}
