package dev.pawl.engine.log;

import dev.pawl.protocol.WireReader;
import dev.pawl.sandbox.Callback;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Reads the inputs of an entry in step with its records. Only replay needs them. */
public final class InputCursor {
  private final WireReader reader;
  private final Slice payload = new Slice();
  private final WireReader mergedInputs;
  private final Int2ObjectHashMap<List<Slice>> mergedPayloadsBySubject = new Int2ObjectHashMap<>();
  private int subjectIndex = -1;
  private long seed;

  public InputCursor(byte[] entry) {
    reader = new WireReader(entry, RecordCursor.getRecordsEnd(entry), entry.length);
    int size = reader.hasRemaining() ? reader.readCount() : 0;
    mergedInputs = new WireReader(entry, reader.getPosition() + size, entry.length);
  }

  /** Reads the input of {@code record}, if it has one. Call it once for each record, in order. */
  public void follow(RecordCursor record) {
    switch (record.getType()) {
      case SUBJECT -> {
        payload.readFrom(reader);
        subjectIndex++;
      }
      case CHECKPOINT -> seed = record.hasSeed() ? reader.readLong() : 0;
      default -> {}
    }
  }

  /** Returns a copy of the invocation that {@code checkpoint}, the current record, describes. */
  public Invocation copyInvocation(RecordCursor checkpoint) {
    return createInvocation(checkpoint, payload);
  }

  /** Returns the invocations that followed, and whose deltas {@code checkpoint} includes. */
  public List<Invocation> copyMergedInvocations(RecordCursor checkpoint) {
    while (mergedInputs.hasRemaining()) {
      mergedPayloadsBySubject
          .computeIfAbsent(mergedInputs.readCount(), (int _) -> new ArrayList<>())
          .add(new Slice().readFrom(mergedInputs));
    }
    return mergedPayloadsBySubject.getOrDefault(subjectIndex, List.of()).stream()
        .map(input -> createInvocation(checkpoint, input))
        .toList();
  }

  private Invocation createInvocation(RecordCursor checkpoint, Slice input) {
    Callback callback = checkpoint.getCallback();
    Invocation invocation =
        new Invocation()
            .set(
                callback,
                checkpoint.getArgument(),
                Slice.of(checkpoint.getKey().toByteArray()),
                callback == Callback.MESSAGE ? Slice.of(input.toByteArray()) : new Slice())
            .setRecordedValues(
                checkpoint.getModuleVersion(), checkpoint.getCallbackTimeMillis(), seed);
    if (!checkpoint.isTrapped()) {
      invocation.allowMissingExport();
    }
    return checkpoint.isResubmitted() ? invocation.markResubmitted() : invocation;
  }
}
