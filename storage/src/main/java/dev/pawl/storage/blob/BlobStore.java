package dev.pawl.storage.blob;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.wire.Sha256;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.NoSpaceException;
import dev.pawl.storage.disk.Scrubber;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's access to the node's blobs. Only that loop calls it. No method blocks, and every
 * callback runs later on that loop. A failed write stops the node; a damaged file is deleted, and
 * reported to the {@linkplain #setLossListener listener}.
 */
public final class BlobStore implements AutoCloseable {
  private static final int THREAD_COUNT = 4;

  /** A part of a blob that has {@code totalBytes}. */
  public record Chunk(byte[] bytes, long totalBytes) {}

  private final BlobFiles files;
  private final StorageContext context;
  private final Executor loop;
  private final Threads.Pool readers;
  private final Threads.Pool writers;
  private final Scrubber scrubber;
  private final Set<String> storedHashes;

  /** The changes of one blob run one at a time, in order. The first of a queue is running. */
  private final Map<String, Queue<Runnable>> changesByHash = new HashMap<>();

  private Consumer<String> lossListener = _ -> {};
  private long lastWriteId;

  /** Recovers {@code directory}, which it creates if needed. It blocks. */
  public BlobStore(Path directory, StorageContext context, Executor loop) throws IOException {
    this.context = context;
    this.loop = loop;
    files = new BlobFiles(directory, context);
    files.recover();
    storedHashes = new HashSet<>(files.listHashes());
    readers = context.threads().createPool("blob-reader", THREAD_COUNT);
    writers = context.threads().createPool("blob-writer", THREAD_COUNT);
    scrubber = new Scrubber("blob-scrubber", context);
    scrubber.start(this::scrubFiles);
  }

  /** Sets the receiver of the hash of each stored blob that turns out damaged or missing. */
  public void setLossListener(Consumer<String> listener) {
    lossListener = listener;
  }

  /** Returns a view of the hashes of the durable blobs. */
  public Set<String> getHashes() {
    return Collections.unmodifiableSet(storedHashes);
  }

  public boolean contains(String sha256) {
    return storedHashes.contains(sha256);
  }

  /** Passes up to {@code maxBytes} from {@code offset}, unverified, or null if the blob is gone. */
  public void readChunk(
      String sha256, long offset, int maxBytes, Consumer<@Nullable Chunk> onRead) {
    read(sha256, () -> files.readChunk(sha256, offset, maxBytes), onRead);
  }

  /** Passes the verified content of a blob that fits in the heap, or null if it is gone. */
  public void readAll(String sha256, Consumer<byte @Nullable []> onRead) {
    read(
        sha256,
        () -> {
          byte[] bytes = files.readChunk(sha256, 0, Integer.MAX_VALUE).bytes();
          return Sha256.computeHex(bytes).equals(sha256) ? bytes : null;
        },
        onRead);
  }

  /** Passes whether the blob is durable and has its hash. */
  public void verify(String sha256, Consumer<Boolean> onVerified) {
    enqueueChange(
        sha256,
        () -> {
          boolean isListed = contains(sha256);
          runChange(
              sha256,
              () -> isListed && verifyOrDelete(sha256),
              isIntact -> {
                if (!isIntact && storedHashes.remove(sha256)) {
                  lossListener.accept(sha256);
                }
                onVerified.accept(isIntact);
              });
        });
  }

  /** Starts a blob, which is durable when its writer reports it complete. */
  public BlobWriter createWriter(String sha256, long sizeBytes) {
    return new FileWriter(sha256, sizeBytes, ++lastWriteId);
  }

  /** Deletes a blob that is not being written. {@link #contains} is false at once. */
  public void delete(String sha256) {
    if (storedHashes.remove(sha256)) {
      Callable<Boolean> deletion =
          () -> {
            files.delete(sha256);
            return true;
          };
      enqueueChange(sha256, () -> runChange(sha256, deletion, _ -> {}));
    }
  }

  /** Thread-safe. */
  public long getScrubbedBytes() {
    return scrubber.getScrubbedBytes();
  }

  /** Stops all threads. Any thread may call it. */
  @Override
  public void close() {
    scrubber.close();
    readers.close();
    writers.close();
  }

  /** {@code reader} returns null, or throws, if the file is damaged. */
  private <T> void read(String sha256, Callable<@Nullable T> reader, Consumer<@Nullable T> onRead) {
    if (!contains(sha256)) {
      loop.execute(() -> onRead.accept(null));
      return;
    }
    this.<@Nullable T>runInBackground(
        readers,
        () -> {
          try {
            return reader.call();
          } catch (DamagedDataException _) {
            return null;
          }
        },
        result -> {
          if (result == null) {
            verify(sha256, _ -> onRead.accept(null));
          } else {
            onRead.accept(result);
          }
        });
  }

  private boolean verifyOrDelete(String sha256) throws IOException {
    try {
      files.verify(sha256);
      return true;
    } catch (DamagedDataException damage) {
      context.damageCounter().record(damage, "A blob is damaged; fetching it from a peer");
      files.delete(sha256);
      return false;
    }
  }

  /** A file may be deleted during the pass, so only {@link #verify} decides that it is damaged. */
  private void scrubFiles(Scrubber pass) throws IOException {
    Set<String> listedHashes = new HashSet<>(files.listHashes());
    loop.execute(
        () ->
            storedHashes.stream()
                .filter(sha256 -> !listedHashes.contains(sha256))
                .forEach(sha256 -> verify(sha256, _ -> {})));
    for (String sha256 : listedHashes) {
      try {
        files.verify(sha256, pass::readBytes, pass::isRunning);
      } catch (DamagedDataException _) {
        loop.execute(() -> verify(sha256, _ -> {}));
      }
    }
  }

  /** {@code start} must call {@link #runChange}. */
  private void enqueueChange(String sha256, Runnable start) {
    Queue<Runnable> changes = changesByHash.computeIfAbsent(sha256, _ -> new ArrayDeque<>(2));
    changes.add(start);
    if (changes.size() == 1) {
      start.run();
    }
  }

  private <T> void runChange(String sha256, Callable<T> change, Consumer<T> onChanged) {
    runInBackground(
        writers,
        change,
        result -> {
          onChanged.accept(result);
          Queue<Runnable> changes = requireNonNull(changesByHash.get(sha256));
          changes.remove();
          if (changes.isEmpty()) {
            changesByHash.remove(sha256);
          } else {
            changes.element().run();
          }
        });
  }

  private <T extends @Nullable Object> void runInBackground(
      Threads.Pool pool, Callable<T> task, Consumer<T> onResult) {
    pool.execute(
        () ->
            context
                .tasks()
                .run(
                    () -> {
                      T result = task.call();
                      loop.execute(() -> onResult.accept(result));
                    }));
  }

  private final class FileWriter implements BlobWriter {
    private final String sha256;
    private final long sizeBytes;
    private final long writeId;
    private final MessageDigest digest = Sha256.createDigest();
    private long writtenBytes;

    FileWriter(String sha256, long sizeBytes, long writeId) {
      this.sha256 = sha256;
      this.sizeBytes = sizeBytes;
      this.writeId = writeId;
    }

    @Override
    public void append(byte[] chunk, Consumer<Result> onWritten) {
      Consumer<Result> onChanged =
          result -> {
            if (result == Result.COMPLETE) {
              storedHashes.add(sha256);
            }
            onWritten.accept(result);
          };
      enqueueChange(sha256, () -> runChange(sha256, () -> writeOrDiscard(chunk), onChanged));
    }

    @Override
    public void abort() {
      writers.execute(() -> context.tasks().run(() -> files.deletePartial(writeId)));
    }

    private Result writeOrDiscard(byte[] chunk) throws IOException {
      Result result;
      try {
        result = write(chunk);
      } catch (NoSpaceException _) {
        result = Result.NO_SPACE;
      }
      if (result == Result.MISMATCH || result == Result.NO_SPACE) {
        files.deletePartial(writeId);
      }
      return result;
    }

    private Result write(byte[] chunk) throws IOException {
      digest.update(chunk);
      long endOffset = writtenBytes + chunk.length;
      boolean isLast = endOffset >= sizeBytes || chunk.length == 0;
      if (isLast && (endOffset != sizeBytes || !Sha256.finishHex(digest).equals(sha256))) {
        return Result.MISMATCH;
      } else if (writtenBytes == 0 && !files.tryCreatePartial(writeId, sizeBytes)) {
        return Result.NO_SPACE;
      }
      files.writeChunk(writeId, writtenBytes, chunk);
      writtenBytes = endOffset;
      if (!isLast) {
        return Result.INCOMPLETE;
      }
      files.commitPartial(writeId, sha256);
      return Result.COMPLETE;
    }
  }
}
