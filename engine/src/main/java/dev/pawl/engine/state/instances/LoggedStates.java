package dev.pawl.engine.state.instances;

import dev.pawl.engine.log.FullState;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.StateMachine;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The instances whose last change is a {@link FullState} in this replica's log. A flush may store a
 * reference to that entry, so a state that is rewritten again in time never reaches the store. Such
 * an instance stays dirty and in memory, and only the partition's next load follows the reference.
 * See journal/large-values.md.
 *
 * <pre>
 * row: | until the end: module id, key, entry index, unwritten pages u64, head row |
 * </pre>
 */
public final class LoggedStates {
  /**
   * {@code unwrittenPages} are the dirty ones, while the instance itself counts only later changes.
   */
  private record Reference(long entryIndex, long unwrittenPages) {}

  /** Further instances are written in full. */
  private static final int MAX_ROW_BYTES = 4 << 20;

  private final InstanceTable table;
  private final InstanceRows rows = new InstanceRows();
  private final IdentityHashMap<byte[], Reference> referencesByInstance = new IdentityHashMap<>();
  private final Set<byte[]> unresolvedInstances =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private long sizeBytes;
  private boolean hasStoredRow;

  // Of the current or last flush.
  private WireWriter row = new WireWriter(0);
  private long minReferencedIndex;
  private long firstReferencedIndex = StateMachine.NO_REFERENCES;

  LoggedStates(InstanceTable table) {
    this.table = table;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public long getFirstReferencedIndex() {
    return firstReferencedIndex;
  }

  /** Notes that an entry has the instance's current state, and takes over its dirty pages. */
  void add(byte[] instance, long entryIndex) {
    long unwrittenPages = remove(instance) | Instances.getDirtyPages(instance);
    referencesByInstance.put(instance, new Reference(entryIndex, unwrittenPages));
    sizeBytes += instance.length;
    Instances.setDirtyPages(instance, 0);
  }

  /**
   * Drops an instance's reference, if it has one, and returns the pages that become dirty again.
   */
  long remove(byte[] instance) {
    Reference reference = mayHaveReference(instance) ? referencesByInstance.remove(instance) : null;
    if (reference == null) {
      return 0;
    }
    sizeBytes -= instance.length;
    return reference.unwrittenPages;
  }

  private boolean mayHaveReference(byte[] instance) {
    return sizeBytes > 0 && instance.length >= FullState.MIN_BYTES;
  }

  void beginFlush(long newMinReferencedIndex) {
    checkResolved();
    minReferencedIndex = newMinReferencedIndex;
    firstReferencedIndex = StateMachine.NO_REFERENCES;
  }

  /** Adds a reference for an instance to the flush, and returns whether that was possible. */
  boolean tryCollect(byte[] instance, WriteBatch batch) {
    Reference reference = mayHaveReference(instance) ? referencesByInstance.get(instance) : null;
    if (reference == null
        || reference.entryIndex < minReferencedIndex
        || Instances.getDirtyPages(instance) != 0
        || row.getSize() >= MAX_ROW_BYTES) {
      return false;
    }
    Instances.viewKey(instance, new Slice())
        .writeTo(row.writeVarint(Instances.getModuleId(instance)));
    row.writeVarint(reference.entryIndex).writeLong(reference.unwrittenPages);
    row.writeSized(rows.writeWithoutState(instance, batch));
    firstReferencedIndex = Math.min(firstReferencedIndex, reference.entryIndex);
    return true;
  }

  void finishFlush(WriteBatch batch) {
    if (row.getSize() > 0) {
      batch.put(Table.LOGGED_STATES.createKey(0), row.getArray(), 0, row.getSize());
    } else if (hasStoredRow) {
      batch.delete(Table.LOGGED_STATES.createKey(0));
    }
    hasStoredRow = row.getSize() > 0;
    row = new WireWriter(0);
  }

  /** Inserts the row's instances into the table, without their states, and returns their count. */
  int load(KeyValue stored) {
    hasStoredRow = true;
    for (WireReader reader = new WireReader(stored.value()); reader.hasRemaining(); ) {
      byte[] absent = Instances.createAbsent(reader.readCount(), new Slice().readFrom(reader));
      long entryIndex = reader.readVarint();
      long unwrittenPages = reader.readLong();
      byte[] instance = InstanceRows.decodeWithoutState(absent, new WireReader(reader.readSized()));
      Instances.setDirtyPages(instance, unwrittenPages);
      table.insert(instance, InstanceTable.DIRTY);
      add(instance, entryIndex);
      unresolvedInstances.add(instance);
    }
    return unresolvedInstances.size();
  }

  /**
   * Copies states from an entry. If it has several of one instance, the last is the referenced one.
   */
  public void resolve(long entryIndex, byte[] entry) {
    WireReader effects = new WireReader(entry);
    for (RecordCursor record = new RecordCursor().openEntry(entry); record.advance(); ) {
      if (record.getType() != RecordType.CHECKPOINT
          || !FullState.isNext(record.openEffects(entry, effects))) {
        continue;
      }
      int slot = table.find(record.getModuleId(), record.getKey());
      byte[] instance = slot == InstanceTable.NO_SLOT ? Instances.ABSENT : table.get(slot);
      Reference reference = referencesByInstance.get(instance);
      Slice state = FullState.read(effects);
      if (reference != null
          && reference.entryIndex == entryIndex
          && state.getLength() == Instances.getStateSize(instance)) {
        Instances.setState(instance, state);
        unresolvedInstances.remove(instance);
      }
    }
  }

  /** Returns the loaded instances that lack their states, which the caller must delete. */
  public List<byte[]> takeUnresolvedInstances() {
    List<byte[]> instances = List.copyOf(unresolvedInstances);
    unresolvedInstances.clear();
    return instances;
  }

  /** Throws if a loaded instance still lacks its state. */
  public void checkResolved() {
    if (!unresolvedInstances.isEmpty()) {
      throw new IllegalStateException(
          "the log lacks the states of " + unresolvedInstances.size() + " instances");
    }
  }
}
