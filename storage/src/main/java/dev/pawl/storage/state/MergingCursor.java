package dev.pawl.storage.state;

import dev.pawl.storage.KeyRange;
import dev.pawl.storage.Row;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads up to 64 runs as one, in which the newest version of a key hides the others. */
final class MergingCursor implements Closeable {
  private static final Row DELETED = new Row().wrap(new byte[] {0, 0}, 0, 2);

  private final RunCursor[] cursors;

  /** One bit for each cursor that is at the key that {@link #readNext} returned last. */
  private long currentCursors;

  /** {@code runs} are newest first. */
  MergingCursor(List<Run> runs) {
    this(runs, Run::getIndex);
  }

  private MergingCursor(List<Run> runs, Function<Run, RunIndex> getIndex) {
    cursors =
        runs.stream().map(run -> new RunCursor(run, getIndex.apply(run))).toArray(RunCursor[]::new);
  }

  /** Returns a cursor whose rows may lack their values. */
  static MergingCursor ofKeys(List<Run> runs) {
    return new MergingCursor(runs, run -> run.getIndex().getKeyIndex());
  }

  /**
   * Returns the newest version of a key, which is a tombstone if it was deleted, or null if no run
   * has one. It moves the cursor, and is fastest for ascending keys.
   */
  @Nullable Row find(Row key) throws IOException {
    int keyHash = key.hashKey();
    for (RunCursor cursor : cursors) {
      if (cursor.getIndex().mayContain(keyHash)) {
        cursor.seek(key);
        if (cursor.hasRow() && cursor.getRow().compareKey(key) == 0) {
          return cursor.getRow();
        }
      }
      if (cursor.getIndex().getDeletedRanges().findRange(key) != null) {
        return DELETED;
      }
    }
    return null;
  }

  /** Makes {@link #readNext} continue from {@code key}. */
  void seek(byte[] key) throws IOException {
    Row target = Row.ofKey(key);
    for (RunCursor cursor : cursors) {
      cursor.seek(target);
    }
    currentCursors = 0;
  }

  /** Returns the next row or point tombstone, valid until the next call, or null at the end. */
  @Nullable Row readNext() throws IOException {
    for (; currentCursors != 0; currentCursors &= currentCursors - 1) {
      cursors[Long.numberOfTrailingZeros(currentCursors)].advance();
    }
    while (true) {
      long smallest = findCursorsAtSmallestKey();
      if (smallest == 0) {
        return null;
      }
      int newest = Long.numberOfTrailingZeros(smallest);
      if (!skipDeletedRange(newest)) {
        currentCursors = smallest;
        return cursors[newest].getRow();
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (RunCursor cursor : cursors) {
      cursor.close();
    }
  }

  private long findCursorsAtSmallestKey() {
    long smallest = 0;
    Row smallestRow = null;
    for (int position = 0; position < cursors.length; position++) {
      if (cursors[position].hasRow()) {
        Row row = cursors[position].getRow();
        int order = smallestRow == null ? -1 : row.compareKey(smallestRow);
        if (order < 0) {
          smallestRow = row;
          smallest = 1L << position;
        } else if (order == 0) {
          smallest |= 1L << position;
        }
      }
    }
    return smallest;
  }

  /** Moves a cursor past a newer run's range tombstone, if one covers its row. */
  private boolean skipDeletedRange(int position) throws IOException {
    for (int newer = 0; newer < position; newer++) {
      KeyRange range =
          cursors[newer].getIndex().getDeletedRanges().findRange(cursors[position].getRow());
      if (range != null) {
        cursors[position].seek(Row.ofKey(range.end()));
        return true;
      }
    }
    return false;
  }
}
