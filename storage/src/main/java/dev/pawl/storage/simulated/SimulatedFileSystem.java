package dev.pawl.storage.simulated;

import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.NoSpaceException;
import dev.pawl.storage.simulated.Device.Operation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One process's access to a {@link FileTree}. A change takes effect when its latency is over. */
final class SimulatedFileSystem implements FileSystem {
  private final FileTree tree;
  private final Device device;
  private final SimulatedThreads threads;
  private final Clock clock;
  private final long totalBytes;
  private final LongSupplier freeBytes;
  private final BiConsumer<Path, @Nullable Path> onRemoval;

  SimulatedFileSystem(
      FileTree tree,
      Device device,
      SimulatedThreads threads,
      Clock clock,
      long totalBytes,
      LongSupplier freeBytes,
      BiConsumer<Path, @Nullable Path> onRemoval) {
    this.tree = tree;
    this.device = device;
    this.threads = threads;
    this.clock = clock;
    this.totalBytes = totalBytes;
    this.freeBytes = freeBytes;
    this.onRemoval = onRemoval;
  }

  /** A disk has one process at a time. */
  @Override
  public Closeable tryLock(Path file) {
    return () -> {};
  }

  @Override
  public @Nullable Attributes findAttributes(Path path) {
    return switch (tree.find(path)) {
      case null -> null;
      case DirectoryInode _ -> new Attributes(true, 0, 0);
      case FileInode file -> new Attributes(false, file.getSizeBytes(), file.getModifiedMillis());
    };
  }

  @Override
  public void setModifiedMillis(Path file, long epochMillis) throws IOException {
    tree.get(file, FileInode.class).setModifiedMillis(epochMillis);
  }

  @Override
  public List<String> listNames(Path directory) {
    return tree.find(directory) instanceof DirectoryInode inode
        ? List.copyOf(inode.currentEntries.keySet())
        : List.of();
  }

  @Override
  public void createDirectory(Path directory) throws IOException {
    device.perform(Operation.METADATA, threads);
    if (getFreeBytes() < BLOCK_BYTES) {
      throw new NoSpaceException(directory);
    }
    tree.create(directory, new DirectoryInode());
  }

  @Override
  public void createFile(Path file) throws IOException {
    device.perform(Operation.METADATA, threads);
    device.checkCreation(file);
    if (getFreeBytes() < BLOCK_BYTES) {
      throw new NoSpaceException(file);
    }
    tree.create(file, new FileInode(clock.getEpochMillis()));
  }

  @Override
  public boolean tryAllocate(Path file, long offset, long end) throws IOException {
    device.perform(Operation.METADATA, threads);
    FileInode inode = tree.get(file, FileInode.class);
    boolean hasSpace = hasSpaceToExtend(inode, end);
    if (hasSpace && end > inode.getSizeBytes()) {
      inode.resize(end);
    }
    return hasSpace;
  }

  @Override
  public FileHandle open(Path file, Access access) throws IOException {
    return new Handle(tree.get(file, FileInode.class), access);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    device.perform(Operation.METADATA, threads);
    onRemoval.accept(source, target);
    tree.rename(source, target);
  }

  @Override
  public void delete(Path path) throws IOException {
    device.perform(Operation.METADATA, threads);
    onRemoval.accept(path, null);
    tree.delete(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    DirectoryInode inode = tree.get(directory, DirectoryInode.class);
    long changeCount = tree.getChangeCount();
    device.perform(Operation.SYNC, threads);
    tree.finishSync(inode, changeCount);
  }

  @Override
  public long getTotalBytes() {
    return totalBytes;
  }

  @Override
  public long getFreeBytes() {
    return freeBytes.getAsLong();
  }

  /** So small that simulations have several writes in flight. */
  @Override
  public int getLargeWriteBytes() {
    return 2 * BLOCK_BYTES;
  }

  @Override
  public ByteBuffer allocateBuffer(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private boolean hasSpaceToExtend(FileInode inode, long sizeBytes) {
    return sizeBytes <= inode.getSizeBytes() || sizeBytes - inode.getSizeBytes() <= getFreeBytes();
  }

  private final class Handle implements FileHandle {
    private final FileInode inode;
    private final Access access;
    private int reportedFailureCount;

    Handle(FileInode inode, Access access) {
      this.inode = inode;
      this.access = access;
      reportedFailureCount = inode.getSyncFailureCount();
    }

    @Override
    public long getSizeBytes() {
      return inode.getSizeBytes();
    }

    @Override
    public int read(long offset, byte[] target, int length) throws IOException {
      device.perform(Operation.READ, threads);
      inode.checkReadable();
      return inode.read(offset, target, length);
    }

    @Override
    public void prefetch(long offset, int length) {}

    @Override
    public void write(ByteBuffer bytes, long offset) throws IOException {
      boolean isAligned = offset % BLOCK_BYTES == 0 && bytes.limit() % BLOCK_BYTES == 0;
      if (access == Access.READ || (access == Access.DIRECT && !isAligned)) {
        throw new IOException(
            "cannot write %d bytes at offset %d with %s access"
                .formatted(bytes.limit(), offset, access));
      }
      device.perform(Operation.WRITE, threads);
      if (!hasSpaceToExtend(inode, offset + bytes.limit())) {
        throw new IOException("No space left on device");
      }
      inode.write(bytes, offset, clock.getEpochMillis());
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      device.perform(Operation.METADATA, threads);
      inode.resize(Math.min(sizeBytes, inode.getSizeBytes()));
      inode.setModifiedMillis(clock.getEpochMillis());
    }

    /** Like Linux, it reports a failure once to each handle that was open at the time. */
    @Override
    public void sync() throws IOException {
      long changeCount = inode.getChangeCount();
      try {
        device.perform(Operation.SYNC, threads);
      } catch (IOException error) {
        inode.finishSync(changeCount, false);
        reportedFailureCount = inode.getSyncFailureCount();
        throw error;
      }
      inode.finishSync(changeCount, true);
      if (reportedFailureCount < inode.getSyncFailureCount()) {
        reportedFailureCount = inode.getSyncFailureCount();
        throw new IOException("Input/output error in a concurrent simulated fsync");
      }
    }

    @Override
    public void close() {}
  }
}
