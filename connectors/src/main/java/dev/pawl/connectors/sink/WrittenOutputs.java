package dev.pawl.connectors.sink;

import dev.pawl.client.Cursor;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The outputs that a sink's topic has, although its committed cursor has not passed them. Kafka
 * leaves such outputs if the cursor topic loses its end, or if a delayed commit request ends a
 * later transaction, which its protocol allows below {@code transaction.version=2}.
 */
final class WrittenOutputs {
  /** Bounds the memory at about 64 MB. */
  private static final int MAX_COUNT = 1_000_000;

  private record OutputId(int partition, long sequence) {}

  private final Set<OutputId> ids = new HashSet<>();

  /**
   * Adds the output whose {@link Output#formatId} is {@code text}, unless {@code cursor} is past
   * it.
   */
  void addIfAfter(String text, @Nullable Cursor cursor) {
    String[] fields = text.split("-", 2);
    OutputId id = new OutputId(Integer.parseInt(fields[0]), Long.parseLong(fields[1]));
    if (cursor == null || !cursor.hasPassed(id.partition(), id.sequence())) {
      ids.add(id);
    }
    if (ids.size() > MAX_COUNT) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH,
          "Kafka has lost the sink's cursor for more than %d outputs; use another --name to go on from the subscription's committed cursor"
              .formatted(MAX_COUNT));
    }
  }

  boolean contains(Output output) {
    return !ids.isEmpty() && ids.contains(new OutputId(output.partition(), output.sequence()));
  }

  void removePassed(Cursor cursor) {
    ids.removeIf(id -> cursor.hasPassed(id.partition(), id.sequence()));
  }

  boolean isEmpty() {
    return ids.isEmpty();
  }
}
