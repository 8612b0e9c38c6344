package dev.pawl.engine.state;

import dev.pawl.engine.log.Route;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.sources.SequenceRows;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedBody;
import dev.pawl.protocol.BackupItem.SavedForward;
import dev.pawl.protocol.BackupItem.SavedSequences;
import dev.pawl.protocol.frames.RecordCodec;

/** Checks and applies the {@link BackupItem}s that a {@link RecordType#RESTORE_ITEM} carries. */
public final class RestoredItems {
  private RestoredItems() {}

  /** Throws {@link MalformedDataException} unless a body can be decoded. */
  public static void checkBody(SavedBody item) {
    if (item.isDeadLetter()) {
      RetainedBodies.decodeDeadLetter(item.body());
    } else {
      RetainedBodies.decodeOutput(item.body());
    }
  }

  public static void apply(
      PartitionState state, StreamState stream, SequenceRows rows, byte[] encoded) {
    switch (RecordCodec.decode(BackupItem.class, encoded)) {
      case SavedBody item -> {
        byte[] body =
            item.outputId().isEmpty()
                ? item.body()
                : RetainedBodies.replaceOriginalId(item.body(), item.outputId());
        state.getRetained().append(stream, item.isDeadLetter(), item.moduleId(), body);
      }
      case SavedSequences item -> rows.restore(stream, Slice.of(item.digest()), item.ranges());
      case SavedForward item ->
          state
              .getOutboxes()
              .append(
                  stream,
                  ++state.position,
                  new Route(
                      item.destinationStreamId(), item.destinationPartition(), item.hopCount()),
                  Slice.of(item.senderKey()),
                  Slice.of(item.key()),
                  Slice.of(item.payload()));
      case BackupItem other ->
          throw new IllegalStateException(other.getClass() + " has a record type of its own");
    }
  }
}
