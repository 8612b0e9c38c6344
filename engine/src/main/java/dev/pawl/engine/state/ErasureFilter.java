package dev.pawl.engine.state;

import dev.pawl.engine.log.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Tells what the erasures that were pending at one moment hide. It is immutable. A reader takes it
 * when it starts to read rows, because an erasure may finish before those rows arrive.
 */
public final class ErasureFilter {
  private final Int2ObjectHashMap<List<Erasure>> erasuresByStreamId = new Int2ObjectHashMap<>();

  ErasureFilter(List<Erasure> erasures) {
    for (Erasure erasure : erasures) {
      erasuresByStreamId
          .computeIfAbsent(erasure.streamId(), (int _) -> new ArrayList<>())
          .add(erasure);
    }
  }

  /** Returns whether an output or a dead letter is erased. */
  public boolean isErased(Retained entry, String key) {
    for (Erasure erasure : erasuresByStreamId.getOrDefault(entry.streamId, List.of())) {
      if (entry.sequence <= erasure.lastSequence() && erasure.key().equals(key)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the key that sent an {@link OutboxMessage}, or that it goes to, is erased. */
  public boolean isErased(OutboxQueue.Id queueId, byte[] message) {
    return OutboxMessage.isErased(message)
        || hasErasedKey(queueId.streamId(), message, OutboxMessage::viewSenderKey)
        || hasErasedKey(queueId.destinationStreamId(), message, OutboxMessage::viewKey);
  }

  private boolean hasErasedKey(int streamId, byte[] message, Function<byte[], Slice> keyField) {
    List<Erasure> erasures = erasuresByStreamId.get(streamId);
    if (erasures == null) {
      return false;
    }
    String key = keyField.apply(message).decodeText();
    long sequence = OutboxMessage.getSequence(message);
    return erasures.stream().anyMatch(it -> sequence <= it.position() && it.key().equals(key));
  }
}
