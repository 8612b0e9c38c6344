package dev.pawl.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Retries a failed read, and then throws {@link DamagedDataException}. A bad sector fails every
 * read, but a timeout of a network disk must empty no replica.
 */
record RetryingFileSystem(FileSystem files, Threads threads) implements FileSystem {
  private static final int MAX_READ_ATTEMPT_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  @Override
  public FileHandle open(Path file, Access access) throws IOException {
    return new RetryingFile(files.open(file, access), file, threads);
  }

  @Override
  public @Nullable Closeable tryLock(Path file) throws IOException {
    return files.tryLock(file);
  }

  @Override
  public @Nullable Attributes findAttributes(Path path) throws IOException {
    return files.findAttributes(path);
  }

  @Override
  public void setModifiedMillis(Path file, long epochMillis) throws IOException {
    files.setModifiedMillis(file, epochMillis);
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    return files.listNames(directory);
  }

  @Override
  public void createDirectory(Path directory) throws IOException {
    files.createDirectory(directory);
  }

  @Override
  public void createFile(Path file) throws IOException {
    files.createFile(file);
  }

  @Override
  public boolean tryAllocate(Path file, long offset, long end) throws IOException {
    return files.tryAllocate(file, offset, end);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    files.rename(source, target);
  }

  @Override
  public void delete(Path path) throws IOException {
    files.delete(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    files.syncDirectory(directory);
  }

  @Override
  public long getTotalBytes() throws IOException {
    return files.getTotalBytes();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return files.getFreeBytes();
  }

  @Override
  public int getLargeWriteBytes() {
    return files.getLargeWriteBytes();
  }

  @Override
  public ByteBuffer allocateBuffer(int sizeBytes) {
    return files.allocateBuffer(sizeBytes);
  }

  private record RetryingFile(FileHandle file, Path path, Threads threads) implements FileHandle {
    @Override
    public int read(long offset, byte[] target, int length) throws IOException {
      for (int attemptCount = 1; ; attemptCount++) {
        try {
          return file.read(offset, target, length);
        } catch (InterruptedIOException interruption) {
          throw interruption;
        } catch (IOException error) {
          if (attemptCount == MAX_READ_ATTEMPT_COUNT) {
            throw new DamagedDataException("cannot read offset " + offset + " of " + path, error);
          }
        }
        threads.sleep(RETRY_DELAY);
      }
    }

    @Override
    public void prefetch(long offset, int length) {
      try {
        file.prefetch(offset, length);
      } catch (IOException unreadable) {
        // A read that needs the unreadable part of the range reports it.
      }
    }

    @Override
    public long getSizeBytes() throws IOException {
      return file.getSizeBytes();
    }

    @Override
    public void write(ByteBuffer bytes, long offset) throws IOException {
      file.write(bytes, offset);
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      file.truncate(sizeBytes);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
