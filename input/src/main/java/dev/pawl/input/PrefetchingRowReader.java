package dev.pawl.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Parses the next chunk of rows on a thread of its own, while one caller consumes the current
 * chunk. A row waits until its chunk is full, so the source must be a file, and not a pipe.
 */
public final class PrefetchingRowReader implements RowReader {
  private static final int MAX_CHUNK_ROWS = 8192;
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  /** {@code failure} follows {@code rows}. */
  private record Chunk(Queue<InputRow> rows, boolean isLast, @Nullable RuntimeException failure) {}

  private final RowReader source;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private Chunk chunk = new Chunk(new ArrayDeque<>(), false, null);
  private CompletableFuture<Chunk> nextChunk;

  public PrefetchingRowReader(RowReader source) {
    this.source = source;
    nextChunk = CompletableFuture.supplyAsync(this::readChunk, executor);
  }

  @Override
  public @Nullable InputRow readRow() {
    if (chunk.rows().isEmpty() && chunk.failure() == null && !chunk.isLast()) {
      chunk = nextChunk.join();
      if (!chunk.isLast() && chunk.failure() == null) {
        prefetchChunk();
      }
    }
    RuntimeException failure = chunk.failure();
    if (chunk.rows().isEmpty() && failure != null) {
      if (!chunk.isLast()) {
        chunk = new Chunk(chunk.rows(), false, null);
        prefetchChunk();
      }
      throw failure;
    }
    return chunk.rows().poll();
  }

  private void prefetchChunk() {
    nextChunk = CompletableFuture.supplyAsync(this::readChunk, executor);
  }

  @Override
  public void close() throws IOException {
    executor.close();
    source.close();
  }

  private Chunk readChunk() {
    Queue<InputRow> rows = new ArrayDeque<>(MAX_CHUNK_ROWS);
    try {
      for (int sizeBytes = 0; rows.size() < MAX_CHUNK_ROWS && sizeBytes < MAX_CHUNK_BYTES; ) {
        InputRow row = source.readRow();
        if (row == null) {
          return new Chunk(rows, true, null);
        }
        rows.add(row);
        sizeBytes += row.key().length + row.payload().length;
      }
      return new Chunk(rows, false, null);
    } catch (IOException e) {
      return new Chunk(rows, true, new UncheckedIOException(e));
    } catch (IncompleteRowException e) {
      return new Chunk(rows, false, e);
    } catch (RuntimeException e) {
      return new Chunk(rows, true, e);
    }
  }
}
