package dev.pawl.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One group's key space, with the writes and snapshots that only replication performs. */
public interface SnapshotStore extends StoreReader {
  /**
   * Applies a batch atomically, and takes ownership of it. A crash keeps a prefix of the batches.
   *
   * @param onVisible runs once reads see the batch, in order with the callbacks of reads
   * @param onDurable runs once the batch survives a power loss, which may take many seconds
   */
  void write(WriteBatch batch, Runnable onVisible, Runnable onDurable);

  /** Makes earlier writes durable soon, instead of when the store would choose to. */
  void requestSync();

  /**
   * Announces that one of the next two batches, or the next snapshot, deletes rows. They may then
   * use the part of a full volume that other writes leave free.
   */
  void expectDeletion();

  /** Returns the size of the stored rows, with the garbage that no merge has removed yet. */
  long getSizeBytes();

  /**
   * Returns whether some rows are damaged that no read has needed yet, or the rows leave no space
   * for a smaller snapshot. Either way, peers should rebuild the replica.
   */
  boolean hasLatentDamage();

  /** Reports latent damage to the {@linkplain Storage#setDamageListener listener}. */
  void reportLatentDamage();

  /** Sets about how much space the group's unwritten changes need. Intake leaves that much free. */
  void setUnflushedBytes(long bytes);

  /** Opens a consistent copy of the key space as of all earlier writes. */
  SnapshotSource openSnapshot();

  /** Starts to receive a key space that stays invisible until it is committed. */
  SnapshotSink beginInstall();

  /** Returns false if {@link #salvage} would certainly find nothing. */
  boolean maySalvage();

  /**
   * Durably replaces the key space with the one that was quarantined when this group was last
   * deleted, and passes true. It passes false if there is none, or if any of its rows is damaged.
   *
   * @param editRow maps each row on a background thread, and keeps its key
   */
  void salvage(UnaryOperator<KeyValue> editRow, Consumer<Boolean> callback);

  /** Writes {@code lines} to a file beside the salvaged key space, if this node has that. */
  void saveSalvageReport(List<String> lines);

  /** Reads a snapshot: in key order, or with queries. */
  interface SnapshotSource extends StoreReader {
    /** Reads the next rows, about {@code maxBytes} of them; the list is empty at the end. */
    void readChunk(int maxBytes, Consumer<List<KeyValue>> callback);

    void close();
  }

  /** Stages a snapshot. A crash before {@link #commit} completes leaves the old key space. */
  interface SnapshotSink {
    /** Stages {@code rows}. Keys ascend within a chunk and from one chunk to the next. */
    void writeChunk(List<KeyValue> rows, Runnable onWritten);

    /** Replaces the whole key space with the staged rows, atomically. */
    void commit(Runnable onDurable);

    /** Discards the staged rows. Pending callbacks of {@link #writeChunk} may never run. */
    void abort();
  }
}
