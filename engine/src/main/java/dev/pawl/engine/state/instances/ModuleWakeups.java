package dev.pawl.engine.state.instances;

import dev.pawl.engine.state.rows.StoredQueue;
import dev.pawl.engine.state.rows.StoredQueues;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Wakeup}s of one module, in order of time. */
public final class ModuleWakeups {
  private static final Rows ROWS = new Rows();

  private final int streamId;
  private final int moduleId;
  private final Runnable onLoaded;
  final StoredQueue<Wakeup> queue;

  /** The time under which {@link Wakeups} has scheduled this object. No wake-up precedes it. */
  long scheduledMillis = Instances.NO_WAKEUP;

  /** Whether the leader has taken this object out of the schedule. */
  boolean isTaken;

  ModuleWakeups(
      StoredQueues queues, int streamId, int moduleId, boolean hasStoredRows, Runnable onLoaded) {
    this.streamId = streamId;
    this.moduleId = moduleId;
    this.onLoaded = onLoaded;
    StoredQueue.Gap<Wakeup> gap =
        new StoredQueue.Gap<>(createProbe(0), createProbe(Instances.NO_WAKEUP));
    queue =
        new StoredQueue<>(
            queues, ROWS, Table.WAKEUPS.getRange(moduleId), hasStoredRows ? gap : null);
  }

  private Wakeup createProbe(long timeMillis) {
    return new Wakeup(timeMillis, streamId, moduleId, Bytes.EMPTY);
  }

  public int getStreamId() {
    return streamId;
  }

  public int getModuleId() {
    return moduleId;
  }

  /** Returns the time of the first wake-up or, if that must be loaded, a lower bound. */
  public long getEarliestMillis() {
    Wakeup first = queue.findFirst();
    Wakeup bound = first == null ? queue.findHeadEnd() : first;
    return bound == null ? Instances.NO_WAKEUP : bound.timeMillis();
  }

  /** Returns the first wake-up. If only the store can tell, it requests a load and returns null. */
  public @Nullable Wakeup findFirst() {
    Wakeup first = queue.findFirst();
    if (first == null && queue.findHeadEnd() != null) {
      queue.loadHead(onLoaded);
    }
    return first;
  }

  /** Returns the first wake-ups up to a time that are in memory, and requests any that are not. */
  public List<Wakeup> listDue(long throughMillis, int maxCount) {
    List<Wakeup> due =
        queue.getHead().stream()
            .limit(maxCount)
            .takeWhile(wakeup -> wakeup.timeMillis() <= throughMillis)
            .toList();
    Wakeup headEnd = queue.findHeadEnd();
    if (due.size() < maxCount && headEnd != null && headEnd.timeMillis() <= throughMillis) {
      queue.loadHead(onLoaded);
    }
    return due;
  }

  private static final class Rows implements StoredQueue.Layout<Wakeup> {
    @Override
    public byte[] createKey(Wakeup wakeup) {
      return Table.WAKEUPS
          .startKey(Integer.BYTES + Long.BYTES + wakeup.key().length)
          .putInt(wakeup.moduleId())
          .putLong(wakeup.timeMillis())
          .put(wakeup.key())
          .array();
    }

    @Override
    public Wakeup decode(KeyValue row) {
      ByteBuffer fields = ByteBuffer.wrap(row.key()).position(Table.FIELDS_OFFSET);
      int moduleId = fields.getInt();
      long timeMillis = fields.getLong();
      byte[] key = new byte[fields.remaining()];
      fields.get(key);
      return new Wakeup(timeMillis, new WireReader(row.value()).readCount(), moduleId, key);
    }

    @Override
    public void write(Wakeup wakeup, WriteBatch batch) {
      batch.put(createKey(wakeup), new WireWriter().writeVarint(wakeup.streamId()).toByteArray());
    }

    @Override
    public int getVariableBytes(Wakeup wakeup) {
      return wakeup.key().length;
    }
  }
}
