package dev.pawl.engine.runtime;

/**
 * Sums the messages and fuel of each stream in the open entry, so that a busy stream takes one
 * record. Two streams that share a slot take a record whenever they alternate.
 */
final class EntryUsage {
  /** Appends a sum to the open entry. */
  interface Sink {
    void appendUsage(int tenantId, int streamId, long messageCount, long fuel);
  }

  private static final int SLOT_COUNT = Long.SIZE;

  private final Sink sink;
  private final int[] tenantIds = new int[SLOT_COUNT];
  private final int[] streamIds = new int[SLOT_COUNT];
  private final long[] messageCounts = new long[SLOT_COUNT];
  private final long[] fuels = new long[SLOT_COUNT];
  private long usedSlots;

  EntryUsage(Sink sink) {
    this.sink = sink;
  }

  /** May append a record, so it must not run between the records of one message. */
  void add(int tenantId, int streamId, int messageCount, long fuel) {
    int slot = streamId % SLOT_COUNT;
    if ((usedSlots & 1L << slot) != 0 && streamIds[slot] != streamId) {
      drainSlot(slot);
    }
    usedSlots |= 1L << slot;
    tenantIds[slot] = tenantId;
    streamIds[slot] = streamId;
    messageCounts[slot] += messageCount;
    fuels[slot] += fuel;
  }

  /** Must run before the entry closes. */
  void drain() {
    while (usedSlots != 0) {
      drainSlot(Long.numberOfTrailingZeros(usedSlots));
    }
  }

  private void drainSlot(int slot) {
    sink.appendUsage(tenantIds[slot], streamIds[slot], messageCounts[slot], fuels[slot]);
    usedSlots &= ~(1L << slot);
    messageCounts[slot] = fuels[slot] = 0;
  }
}
