package dev.pawl.engine.state;

import dev.pawl.engine.state.rows.RowKind;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedTotals;
import dev.pawl.protocol.PartitionRequest.StreamTotals;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2IntHashMap;

/**
 * The messages and fuel of each stream since its creation. They outlive the stream, until its
 * tenant is removed. Pages of slots are stored as rows.
 *
 * <pre>
 * row: | tenant, stream, message count and fuel, until the end |
 * </pre>
 */
public final class UsageTotals implements RowKind {
  private static final int TENANT = 0;
  private static final int STREAM = 1;
  private static final int MESSAGE_COUNT = 2;
  private static final int FUEL = 3;
  private static final int SLOT_LENGTH = 4;
  private static final int PAGE_LENGTH = 256 * SLOT_LENGTH;
  private static final int NO_SLOT = -1;

  private final Int2IntHashMap slotsByStreamId = new Int2IntHashMap(NO_SLOT);
  private final BitSet dirtyPages = new BitSet();
  private long[] slots = new long[0];
  private int length;
  private final long[] pending = new long[Prefetcher.MESSAGE_COUNT * SLOT_LENGTH];
  private final int[] pendingSlots = new int[Prefetcher.MESSAGE_COUNT];
  private int pendingLength;

  /** Collects additions, so that the cache misses of their slots overlap. */
  public void add(int tenantId, int streamId, long messageCount, long fuel) {
    pending[pendingLength + TENANT] = tenantId;
    pending[pendingLength + STREAM] = streamId;
    pending[pendingLength + MESSAGE_COUNT] = messageCount;
    pending[pendingLength + FUEL] = fuel;
    pendingLength += SLOT_LENGTH;
    if (pendingLength == pending.length) {
      applyPending();
    }
  }

  private void applyPending() {
    int count = pendingLength / SLOT_LENGTH;
    for (int index = 0; index < count; index++) {
      int start = index * SLOT_LENGTH;
      pendingSlots[index] =
          findOrAddSlot((int) pending[start + TENANT], (int) pending[start + STREAM]);
    }
    for (int index = 0; index < count; index++) {
      int slot = pendingSlots[index];
      slots[slot + MESSAGE_COUNT] += pending[index * SLOT_LENGTH + MESSAGE_COUNT];
      slots[slot + FUEL] += pending[index * SLOT_LENGTH + FUEL];
      dirtyPages.set(slot / PAGE_LENGTH);
    }
    pendingLength = 0;
  }

  private int findOrAddSlot(int tenantId, int streamId) {
    int slot = slotsByStreamId.get(streamId);
    if (slot == NO_SLOT) {
      slot = length;
      length += SLOT_LENGTH;
      if (length > slots.length) {
        slots = Arrays.copyOf(slots, 2 * length);
      }
      slotsByStreamId.put(streamId, slot);
      slots[slot + TENANT] = tenantId;
      slots[slot + STREAM] = streamId;
    }
    return slot;
  }

  /** Lists the totals of the tenants that {@code tenantFilter} accepts. */
  public List<StreamTotals> list(IntPredicate tenantFilter) {
    applyPending();
    List<StreamTotals> totals = new ArrayList<>();
    for (int slot = 0; slot < length; slot += SLOT_LENGTH) {
      if (tenantFilter.test((int) slots[slot + TENANT])) {
        totals.add(
            new StreamTotals(
                (int) slots[slot + TENANT],
                (int) slots[slot + STREAM],
                slots[slot + MESSAGE_COUNT],
                slots[slot + FUEL]));
      }
    }
    return totals;
  }

  public void dropTenant(int tenantId) {
    List<StreamTotals> kept = list(id -> id != tenantId);
    dirtyPages.set(0, Math.ceilDiv(length, PAGE_LENGTH));
    slotsByStreamId.clear();
    Arrays.fill(slots, 0);
    length = 0;
    kept.forEach(
        totals ->
            add(
                totals.tenantId(),
                totals.streamId(),
                totals.appliedMessageCount(),
                totals.fuelUsed()));
  }

  @Override
  public List<TableLoad> listLoads(int formatVersion) {
    return List.of(new TableLoad(Table.TOTALS, this::loadPage));
  }

  public static void savePage(byte[] page, List<BackupItem> items) {
    for (WireReader reader = new WireReader(page); reader.hasRemaining(); ) {
      int tenantId = reader.readCount();
      items.add(
          new SavedTotals(reader.readCount(), tenantId, reader.readVarint(), reader.readVarint()));
    }
  }

  /** Pages load in order, so each slot returns to its page. */
  private void loadPage(KeyValue row) {
    for (WireReader reader = new WireReader(row.value()); reader.hasRemaining(); ) {
      add(reader.readCount(), reader.readCount(), reader.readVarint(), reader.readVarint());
    }
    applyPending();
    dirtyPages.clear();
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    applyPending();
    for (int page = dirtyPages.nextSetBit(0); page >= 0; page = dirtyPages.nextSetBit(page + 1)) {
      WireWriter row = new WireWriter();
      for (int index = page * PAGE_LENGTH;
          index < Math.min(length, (page + 1) * PAGE_LENGTH);
          index++) {
        row.writeVarint(slots[index]);
      }
      if (row.getSize() == 0) {
        batch.delete(Table.TOTALS.createKey(page));
      } else {
        batch.put(Table.TOTALS.createKey(page), row.toByteArray());
      }
    }
    dirtyPages.clear();
  }

  /** Returns the memory of the slots, and of their index, which takes about half as much. */
  @Override
  public long getSizeBytes() {
    return 3L * Long.BYTES * slots.length / 2;
  }
}
