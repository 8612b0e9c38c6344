package dev.pawl.engine.history.copies;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.EffectCursor;
import dev.pawl.protocol.PartitionRequest.Destination;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An output or a forwarded message, which equals another with the same content.
 *
 * @param destinationKey null for an output
 */
public record CallbackOutput(
    ByteBuffer payload, int destinationStreamId, @Nullable String destinationKey) {
  public @Nullable Destination findDestination(StreamDirectory directory) {
    if (destinationKey == null) {
      return null;
    }
    StreamDefinition stream = directory.findDefinition(destinationStreamId);
    return new Destination(stream == null ? "" : stream.name(), destinationKey);
  }

  public boolean hasRemovedDestination(StreamDirectory directory) {
    return destinationKey != null && directory.findDefinition(destinationStreamId) == null;
  }

  /** Returns whether it differs from {@code other} at most in the destination's stream. */
  public boolean hasKeyAndPayloadOf(CallbackOutput other) {
    return payload.equals(other.payload) && Objects.equals(destinationKey, other.destinationKey);
  }

  /** {@code effects} are those of a checkpoint, or empty. */
  public static List<CallbackOutput> listOutputs(byte[] effects) {
    List<CallbackOutput> outputs = new ArrayList<>();
    if (effects.length == 0) {
      return outputs;
    }
    WireReader reader = new WireReader(effects);
    Delta.skip(reader);
    Delta.skip(reader);
    for (EffectCursor effect = new EffectCursor().open(reader); effect.advance(); ) {
      boolean isSend = effect.getType() == EffectCursor.Type.SEND;
      if (effect.getType() != EffectCursor.Type.TRAP) {
        outputs.add(
            new CallbackOutput(
                ByteBuffer.wrap(effect.copyPayload()),
                isSend ? effect.getRoute().streamId() : 0,
                isSend ? effect.getKey().decodeText() : null));
      }
    }
    return outputs;
  }
}
