package dev.pawl.engine.leader;

import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.Format1Entry;
import dev.pawl.engine.log.InputCursor;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.Instances;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.WireReader;
import dev.pawl.replication.LogPosition;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects an instance's checkpoints from the partition's retained log, newest first, back to its
 * creation, reset or put. It visits the local history on a background thread. The loop then adds
 * the entries that this replica holds without their inputs, and calls {@link #finish}.
 */
final class InstanceHistory implements GroupLog.HistoryVisitor {
  /** One recorded callback. Of those whose deltas were merged, the last has the effects of all. */
  record Checkpoint(Invocation invocation, boolean isTrapped, byte[] effects) {
    boolean isMergedWithNext() {
      return effects.length == 0;
    }
  }

  /** The instance's part of one entry. {@code checkpoints} is empty if it lacks its inputs. */
  private record EntryPart(LogPosition position, int callbackCount, List<Checkpoint> checkpoints) {
    boolean hasInputs() {
      return !checkpoints.isEmpty();
    }
  }

  private static final int MAX_BYTES = 32 << 20;
  private static final int CHECKPOINT_OVERHEAD_BYTES = 256;

  private final int moduleId;
  private final Slice key;
  private final RecordCursor cursor = new RecordCursor();
  private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();

  /** Newest first. */
  private final Deque<EntryPart> pendingParts = new ArrayDeque<>();

  private boolean isFromCreation;
  private byte @Nullable [] putEffects;
  private long skippedCount;
  private long visitedBytes;
  private long collectedBytes;
  private @Nullable String damage;

  InstanceHistory(int moduleId, Slice key) {
    this.moduleId = moduleId;
    this.key = key;
  }

  @Override
  public boolean visit(LogEntry entry) {
    if (entry.isCommand()) {
      LogPosition position = new LogPosition(entry.term(), entry.index());
      EntryPart part = parseEntry(position, entry.payload(), entry.type() == LogEntry.COMMAND);
      if (part.callbackCount() > 0) {
        pendingParts.add(part);
        visitedBytes += getSizeBytes(part);
      }
    }
    return !isFromCreation && visitedBytes < MAX_BYTES;
  }

  /** Returns the entries that must be fetched, newest first. */
  List<LogPosition> getPositionsWithoutInputs() {
    return pendingParts.stream().filter(it -> !it.hasInputs()).map(EntryPart::position).toList();
  }

  /** Adds the next of those entries, and returns whether there is room for more. */
  boolean addFetchedEntry(byte[] payload) {
    collectPartsWithInputs();
    if (collectedBytes < MAX_BYTES) {
      pendingParts.addFirst(parseEntry(pendingParts.remove().position(), payload, true));
      collectPartsWithInputs();
    }
    return collectedBytes < MAX_BYTES;
  }

  /** Starts the history after the newest entry that still lacks its inputs. */
  void finish() {
    collectPartsWithInputs();
    isFromCreation &= pendingParts.isEmpty();
    if (collectedBytes < MAX_BYTES) {
      skippedCount = pendingParts.stream().mapToLong(EntryPart::callbackCount).sum();
    }
    pendingParts.clear();
  }

  /** Starts the history after the newest callback whose module version can no longer run. */
  void skipExpiredVersions(IntPredicate isExpired) {
    int expiredCount = 0;
    int visitedCount = 0;
    for (Checkpoint checkpoint : checkpoints) {
      visitedCount++;
      if (isExpired.test(checkpoint.invocation().getModuleVersion())) {
        expiredCount = visitedCount;
      }
    }
    for (int index = 0; index < expiredCount; index++) {
      checkpoints.removeFirst();
    }
    skippedCount += expiredCount;
    isFromCreation &= expiredCount == 0;
  }

  private void collectPartsWithInputs() {
    while (collectedBytes < MAX_BYTES
        && !pendingParts.isEmpty()
        && pendingParts.element().hasInputs()) {
      EntryPart part = pendingParts.remove();
      part.checkpoints().reversed().forEach(checkpoints::addFirst);
      collectedBytes += getSizeBytes(part);
    }
  }

  private static long getSizeBytes(EntryPart part) {
    return (long) CHECKPOINT_OVERHEAD_BYTES * part.callbackCount()
        + part.checkpoints().stream()
            .mapToInt(it -> it.effects().length + it.invocation().getInput().getLength())
            .sum();
  }

  private EntryPart parseEntry(LogPosition position, byte[] entry, boolean hasInputs) {
    List<Checkpoint> found = new ArrayList<>();
    int callbackCount = 0;
    byte[] payload = Format1Entry.translate(entry, 0);
    cursor.openEntry(payload);
    InputCursor inputs = new InputCursor(payload);
    while (cursor.advance()) {
      if (hasInputs) {
        inputs.follow(cursor);
      }
      if (!cursor.isInstanceRecord()
          || cursor.getModuleId() != moduleId
          || !cursor.getKey().hasSameBytes(key.getArray(), key.getOffset(), key.getLength())) {
        continue;
      }
      boolean isPut = cursor.getType() == RecordType.PUT;
      if (isPut
          || cursor.getType() == RecordType.RESET
          || cursor.getGeneration() == Instances.NO_GENERATION) {
        isFromCreation = true;
        putEffects = isPut ? cursor.getEffects().toByteArray() : null;
        found.clear();
        callbackCount = 0;
      }
      if (cursor.getType() == RecordType.CHECKPOINT) {
        callbackCount++;
        if (hasInputs) {
          Invocation invocation = inputs.copyInvocation(cursor);
          for (Invocation next : inputs.copyMergedInvocations(cursor)) {
            found.add(new Checkpoint(invocation, false, Bytes.EMPTY));
            invocation = next;
            callbackCount++;
          }
          found.add(
              new Checkpoint(invocation, cursor.isTrapped(), cursor.getEffects().toByteArray()));
        }
      }
    }
    return new EntryPart(position, callbackCount, found);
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

  /** Returns the instance at the start of a history that {@link #isFromCreation}. */
  DetachedInstance createFirstInstance() {
    if (putEffects == null) {
      return new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY);
    }
    WireReader reader = new WireReader(putEffects);
    byte[] state = reader.readSized();
    return new DetachedInstance(
        state, Arrays.copyOfRange(putEffects, reader.getPosition(), putEffects.length));
  }

  /** Returns how many retained callbacks cannot be replayed for lack of inputs or code. */
  long getSkippedCount() {
    return skippedCount;
  }

  /** Returns the checkpoints, oldest first. */
  Deque<Checkpoint> getCheckpoints() {
    return checkpoints;
  }
}
