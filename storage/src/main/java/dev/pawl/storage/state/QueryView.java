package dev.pawl.storage.state;

import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.Row;
import dev.pawl.storage.StoreReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of a list of runs, for the duration of one query. */
final class QueryView implements StoreReader.View, Closeable {
  private final MergingCursor cursor;
  private @Nullable IOException readError;

  QueryView(List<Run> runs) {
    cursor = new MergingCursor(runs);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      Row row = cursor.find(Row.ofKey(key));
      return row == null || row.isTombstone() ? null : row.copyValue();
    } catch (IOException error) {
      throw recordReadError(error);
    }
  }

  @Override
  public List<KeyValue> scan(KeyRange range, int maxBytes) {
    return scan(range.start(), range.end(), maxBytes);
  }

  /** Scans from {@code start}, and to the last key if {@code end} is null. */
  List<KeyValue> scan(byte[] start, byte @Nullable [] end, int maxBytes) {
    List<KeyValue> rows = new ArrayList<>();
    long sizeBytes = 0;
    try {
      cursor.seek(start);
      while (rows.isEmpty() || sizeBytes < maxBytes) {
        Row row = cursor.readNext();
        if (row == null || (end != null && row.compareKey(end) >= 0)) {
          break;
        }
        if (!row.isTombstone()) {
          rows.add(new KeyValue(row.copyKey(), row.copyValue()));
          sizeBytes += row.getKeyLength() + rows.getLast().value().length;
        }
      }
      return rows;
    } catch (IOException error) {
      throw recordReadError(error);
    }
  }

  /** Runs {@code query}. It throws the error of a failed read, even if the query caught it. */
  static <T> T runQuery(List<Run> runs, Function<? super QueryView, T> query) throws IOException {
    try (QueryView view = new QueryView(runs)) {
      try {
        return query.apply(view);
      } finally {
        view.checkReads();
      }
    }
  }

  @Override
  public void close() throws IOException {
    cursor.close();
  }

  private void checkReads() throws IOException {
    if (readError != null) {
      throw readError;
    }
  }

  private UncheckedIOException recordReadError(IOException error) {
    if (readError == null) {
      readError = error;
    }
    return new UncheckedIOException(error);
  }
}
