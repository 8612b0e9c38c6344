package dev.pawl.engine.history;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.EffectCursor;
import dev.pawl.engine.log.Format1Entry;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the checkpoint of an output, which may have been consumed. No record has an output's
 * sequence, so it counts back from the partition's last one, through all tenants' records.
 */
final class OutputSearch extends BackwardScan {
  /**
   * The checkpoint of an output or a dead letter, in an entry of that time.
   *
   * @param isReplaced whether its module has since been reset or removed
   */
  record Source(String key, Location location, long entryTimeMillis, boolean isReplaced) {}

  /**
   * A record that has taken {@code count} sequences.
   *
   * @param source null unless it is a checkpoint of the scope's module
   * @param floor the sequence to which it may first have skipped, or 0
   */
  private record Allocation(long count, @Nullable Source source, long floor) {}

  private final HistoryScope scope;
  private final long sequence;
  private final Map<Long, Long> sequencesByFloor;
  private long lastSequence;
  private boolean isDecided;
  private @Nullable Source source;

  /** {@code state} is the partition's after the entry at {@code lastIndex}. */
  OutputSearch(HistoryScope scope, long lastIndex, PartitionState state, long sequence) {
    super(scope, lastIndex);
    sequencesByFloor = state.getLostSequences().copyValuesByFloor();
    this.scope = scope;
    lastSequence = state.getRetained().getLastSequence();
    this.sequence = sequence;
  }

  /** An extract lacks the other tenants' outputs. */
  @Override
  public int getOwnerId() {
    return ALL_OWNERS;
  }

  @Override
  boolean visitCommand(LogEntry entry, boolean isBeforeStartTime) {
    for (Allocation allocation : listAllocations(entry).reversed()) {
      isDecided = sequence > lastSequence - allocation.count();
      if (isDecided) {
        source = sequence <= lastSequence ? allocation.source() : null;
        return false;
      }
      lastSequence -= allocation.count();
      if (lastSequence == allocation.floor()) {
        // A restore or an accepted loss has skipped sequences, or the partition has had none.
        Long earlierSequence = sequencesByFloor.get(lastSequence);
        if (earlierSequence == null) {
          return false;
        }
        lastSequence = earlierSequence;
      }
    }
    return true;
  }

  private List<Allocation> listAllocations(LogEntry entry) {
    List<Allocation> allocations = new ArrayList<>();
    RecordCursor record = new RecordCursor().openEntry(Format1Entry.translate(entry.payload(), 0));
    int streamId = 0;
    for (int index = 0; record.advance(); index++) {
      streamId = record.getType() == RecordType.SUBJECT ? record.getStreamId() : streamId;
      int count = countBodies(record);
      if (count > 0) {
        boolean isInScope =
            record.getType() == RecordType.CHECKPOINT
                && streamId == scope.streamId()
                && (record.getModuleId() == scope.moduleId()
                    || scope.mayBeReplacedModule(record.getModuleId(), record.getModuleVersion()));
        Source checkpoint =
            isInScope
                ? new Source(
                    record.getKey().decodeText(),
                    new Location(entry.index(), index),
                    record.getHeader().timeMillis(),
                    record.getModuleId() != scope.moduleId())
                : null;
        allocations.add(new Allocation(count, checkpoint, 0));
      } else if (record.getType() == RecordType.START_TERM) {
        allocations.add(
            new Allocation(record.getId(), null, PartitionState.getEpochFloor(record.getValue())));
      }
    }
    return allocations;
  }

  /** Returns how many outputs and dead letters a record adds. */
  private static int countBodies(RecordCursor record) {
    if (record.getType() == RecordType.RESTORE_ITEM) {
      BackupItem item = RecordCodec.decode(BackupItem.class, record.getEffects().toByteArray());
      return item instanceof BackupItem.SavedBody ? 1 : 0;
    } else if (record.getType() != RecordType.CHECKPOINT) {
      return 0;
    }
    WireReader effects = new WireReader(record.getEffects().toByteArray());
    Delta.skip(effects);
    Delta.skip(effects);
    int count = 0;
    for (EffectCursor effect = new EffectCursor().open(effects); effect.advance(); ) {
      count += effect.getType() == EffectCursor.Type.SEND ? 0 : 1;
    }
    return count;
  }

  /** Returns whether the history reaches the sequence. */
  boolean isDecided() {
    return isDecided || sequence > lastSequence;
  }

  /** Returns null unless a callback of the scope's module has taken the sequence. */
  @Nullable Source findSource() {
    return source;
  }
}
