package dev.pawl.cli.send;

import dev.pawl.client.Producer;
import dev.pawl.client.SendBuffer;
import dev.pawl.input.InputRow;
import dev.pawl.protocol.Sources;
import java.util.function.BiConsumer;

/** Passes rows to a producer in bulk, as fast as a {@link SendTracker} permits. */
final class PacedBuffer implements AutoCloseable {
  private final SendBuffer buffer;
  private final Runnable submit;
  private final SendTracker tracker;
  private final boolean mayHoldRows;
  private boolean hadSequence;

  /** {@code mayHoldRows} is false if the next row may be long in coming, as from a pipe. */
  PacedBuffer(Producer producer, SendTracker tracker, boolean mayHoldRows) {
    buffer = producer.createSendBuffer(tracker);
    submit = buffer::submit;
    this.tracker = tracker;
    this.mayHoldRows = mayHoldRows;
  }

  SendTracker getTracker() {
    return tracker;
  }

  /** Waits for a permit, and lets {@code adder} add the row. Returns false after a failure. */
  boolean tryAdd(InputRow row, BiConsumer<SendBuffer, InputRow> adder) {
    boolean hasSequence = row.messageSequence() != Sources.NO_SEQUENCE;
    if (hasSequence != hadSequence) {
      // Messages with and without a sequence have separate sources, which keep no common order.
      buffer.submit();
      tracker.waitForOutcomes();
      hadSequence = hasSequence;
    }
    if (!tracker.acquirePermit(submit)) {
      return false;
    }
    adder.accept(buffer, row);
    if (!mayHoldRows) {
      buffer.submit();
    }
    return true;
  }

  @Override
  public void close() {
    buffer.close();
  }
}
