package dev.pawl.engine.log;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.sandbox.api.Callback;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Reads the inputs of an entry in step with its records. Only replay needs them. */
public final class InputCursor {
  private final WireReader reader;
  private final Slice payload = new Slice();
  private @Nullable Int2ObjectHashMap<List<Slice>> mergedPayloadsBySubject;
  private int subjectIndex = -1;
  private byte[] seed = Bytes.EMPTY;

  public InputCursor(byte[] stored) {
    byte[] entry = CompressedInputs.decompressEntry(stored);
    reader = new WireReader(entry, RecordCursor.getRecordsEnd(entry), entry.length);
  }

  /** Reads the input of {@code record}, if it has one. Call it once for each record, in order. */
  public void follow(RecordCursor record) {
    switch (record.getType()) {
      case SUBJECT -> {
        payload.readFrom(reader);
        subjectIndex++;
      }
      case CHECKPOINT -> seed = readSeed(record.getSeedBytes());
      default -> {}
    }
  }

  private byte[] readSeed(int sizeBytes) {
    if (sizeBytes == 0) {
      return Bytes.EMPTY;
    }
    int offset = reader.skip(sizeBytes);
    return Arrays.copyOfRange(reader.getArray(), offset, offset + sizeBytes);
  }

  /** Returns a copy of the invocation that {@code checkpoint}, the current record, describes. */
  public Invocation copyInvocation(RecordCursor checkpoint) {
    return createInvocation(checkpoint, payload);
  }

  /** Returns the invocations that followed, and whose deltas {@code checkpoint} includes. */
  public List<Invocation> copyMergedInvocations(RecordCursor checkpoint) {
    return getMergedPayloads().stream().map(input -> createInvocation(checkpoint, input)).toList();
  }

  /** Returns the current subject's payload. */
  Slice getPayload() {
    return payload;
  }

  /** Returns the payloads of the messages that were merged into the current subject's. */
  private List<Slice> getMergedPayloads() {
    if (mergedPayloadsBySubject == null) {
      mergedPayloadsBySubject = readMergedPayloads(reader.getArray());
    }
    return mergedPayloadsBySubject.getOrDefault(subjectIndex, List.of());
  }

  /** Returns the current checkpoint's seed. */
  byte[] getSeed() {
    return seed;
  }

  /** They follow the inputs of the last record. */
  private static Int2ObjectHashMap<List<Slice>> readMergedPayloads(byte[] entry) {
    InputCursor inputs = new InputCursor(entry);
    for (RecordCursor record = new RecordCursor().openEntry(entry); record.advance(); ) {
      inputs.follow(record);
    }
    Int2ObjectHashMap<List<Slice>> payloadsBySubject = new Int2ObjectHashMap<>();
    inputs.visitMergedPayloads(
        (merged, subject) ->
            payloadsBySubject
                .computeIfAbsent(subject, (int _) -> new ArrayList<>())
                .add(new Slice().wrap(merged)));
    return payloadsBySubject;
  }

  /** Passes a reused view of each, and its subject's index. Call it after the last record. */
  void visitMergedPayloads(ObjIntConsumer<Slice> visitor) {
    while (reader.hasRemaining()) {
      int subject = reader.readCount();
      visitor.accept(payload.readFrom(reader), subject);
    }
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
