package dev.pawl.engine.leader;

import dev.pawl.engine.log.Format1Entry;
import dev.pawl.engine.log.InputCursor;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.Instances;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects an instance's checkpoints from the partition's retained log, newest first, back to its
 * creation or reset. It runs on a background thread, and is read only after that ends.
 */
final class InstanceHistory implements GroupLog.HistoryVisitor {
  /** One recorded callback. */
  record Checkpoint(Invocation invocation, boolean isTrapped, byte[] effects) {}

  private static final int MAX_BYTES = 32 << 20;
  private static final int CHECKPOINT_OVERHEAD_BYTES = 256;

  private final int moduleId;
  private final Slice key;
  private final RecordCursor cursor = new RecordCursor();
  private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();
  private boolean isFromCreation;
  private long sizeBytes;
  private @Nullable String damage;

  InstanceHistory(int moduleId, Slice key) {
    this.moduleId = moduleId;
    this.key = key;
  }

  @Override
  public boolean visit(LogEntry entry) {
    if (entry.type() != LogEntry.COMMAND) {
      return true;
    }
    List<Checkpoint> found = new ArrayList<>();
    byte[] payload = Format1Entry.translate(entry.payload(), 0);
    cursor.openEntry(payload);
    InputCursor inputs = new InputCursor(payload);
    while (cursor.advance()) {
      inputs.follow(cursor);
      if (!cursor.isInstanceRecord()
          || cursor.getModuleId() != moduleId
          || !cursor.getKey().hasSameBytes(key.getArray(), key.getOffset(), key.getLength())) {
        continue;
      }
      if (cursor.getType() == RecordType.RESET
          || cursor.getGeneration() == Instances.NO_GENERATION) {
        isFromCreation = true;
        found.clear();
      }
      if (cursor.getType() == RecordType.CHECKPOINT) {
        Checkpoint checkpoint =
            new Checkpoint(
                inputs.copyInvocation(cursor),
                cursor.isTrapped(),
                cursor.getEffects().toByteArray());
        found.add(checkpoint);
        sizeBytes +=
            CHECKPOINT_OVERHEAD_BYTES
                + checkpoint.effects().length
                + checkpoint.invocation().getInput().getLength();
      }
    }
    found.reversed().forEach(checkpoints::addFirst);
    return !isFromCreation && sizeBytes < MAX_BYTES;
  }

  @Override
  public void onDamage(String description) {
    damage = description;
  }

  /** Returns why older history could not be read, or null. */
  @Nullable String findDamage() {
    return damage;
  }

  boolean isFromCreation() {
    return isFromCreation;
  }

  /** Returns the checkpoints, oldest first. */
  Deque<Checkpoint> getCheckpoints() {
    return checkpoints;
  }
}
