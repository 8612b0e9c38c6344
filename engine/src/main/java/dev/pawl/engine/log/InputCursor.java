package dev.pawl.engine.log;

import dev.pawl.protocol.WireReader;
import dev.pawl.sandbox.Callback;

/** Reads the inputs of an entry in step with its records. Only replay needs them. */
public final class InputCursor {
  private final WireReader reader;
  private final Slice payload = new Slice();
  private long seed;

  public InputCursor(byte[] entry) {
    reader = new WireReader(entry, RecordCursor.getRecordsEnd(entry), entry.length);
  }

  /** Reads the input of {@code record}, if it has one. Call it once for each record, in order. */
  public void follow(RecordCursor record) {
    switch (record.getType()) {
      case SUBJECT -> payload.readFrom(reader);
      case CHECKPOINT -> seed = record.hasSeed() ? reader.readLong() : 0;
      default -> {}
    }
  }

  /** Returns a copy of the invocation that {@code checkpoint}, the current record, describes. */
  public Invocation copyInvocation(RecordCursor checkpoint) {
    Callback callback = checkpoint.getCallback();
    Invocation invocation =
        new Invocation()
            .set(
                callback,
                checkpoint.getArgument(),
                Slice.of(checkpoint.getKey().toByteArray()),
                callback == Callback.MESSAGE ? Slice.of(payload.toByteArray()) : new Slice())
            .setRecordedValues(
                checkpoint.getModuleVersion(), checkpoint.getCallbackTimeMillis(), seed);
    if (!checkpoint.isTrapped()) {
      invocation.allowMissingExport();
    }
    return checkpoint.isResubmitted() ? invocation.markResubmitted() : invocation;
  }
}
