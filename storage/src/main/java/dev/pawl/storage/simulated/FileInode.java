package dev.pawl.storage.simulated;

import static dev.pawl.storage.simulated.Pages.PAGE_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** A simulated file. A power loss keeps or loses each unsynced sector and resize by itself. */
final class FileInode implements Inode {
  private static final int SECTOR_BYTES = 512;

  private sealed interface Change {}

  private record PageWrite(int index, byte[] page, long minSizeBytes) implements Change {}

  private record Resize(long sizeBytes) implements Change {}

  private final Pages current;
  private final Pages durable;
  private final Queue<Change> unsyncedChanges = new ArrayDeque<>();
  private long changeCount;
  private long modifiedMillis;
  private int failingReadCount;
  private int syncFailureCount;

  FileInode(long modifiedMillis) {
    this(new Pages(), modifiedMillis);
  }

  private FileInode(Pages content, long modifiedMillis) {
    this.current = content.copy();
    this.durable = content.copy();
    this.modifiedMillis = modifiedMillis;
  }

  @Override
  public FileInode copyDurable() {
    return new FileInode(durable, modifiedMillis);
  }

  @Override
  public long getSizeBytes() {
    return current.getSizeBytes();
  }

  @Override
  public void persistSome(PowerLoss loss) {
    for (Change change : unsyncedChanges) {
      if (change instanceof PageWrite write) {
        persistSomeSectors(write, loss);
      } else if (loss.keepsChange()) {
        apply(change, durable);
      }
    }
  }

  long getModifiedMillis() {
    return modifiedMillis;
  }

  void setModifiedMillis(long modifiedMillis) {
    this.modifiedMillis = modifiedMillis;
  }

  /** Returns the count of all changes so far, which names them to {@link #finishSync}. */
  long getChangeCount() {
    return changeCount;
  }

  int getSyncFailureCount() {
    return syncFailureCount;
  }

  boolean hasUnsyncedChanges() {
    return !unsyncedChanges.isEmpty();
  }

  int read(long offset, byte[] target, int length) {
    return current.read(offset, target, length);
  }

  void failNextReads(int count) {
    failingReadCount = count;
  }

  /** Throws if the next read of a process must fail. */
  void checkReadable() throws IOException {
    if (failingReadCount > 0) {
      failingReadCount--;
      throw new IOException("Input/output error in a simulated read");
    }
  }

  void write(ByteBuffer bytes, long offset, long nowMillis) {
    modifiedMillis = nowMillis;
    while (bytes.hasRemaining()) {
      long position = offset + bytes.position();
      int index = (int) (position / PAGE_BYTES);
      int start = (int) (position % PAGE_BYTES);
      int count = Math.min(PAGE_BYTES - start, bytes.remaining());
      byte[] page = count == PAGE_BYTES ? new byte[PAGE_BYTES] : current.getPage(index).clone();
      bytes.get(page, start, count);
      addChange(new PageWrite(index, page, position + count));
    }
  }

  void resize(long sizeBytes) {
    addChange(new Resize(sizeBytes));
  }

  /** Like Linux, a failed sync forgets the first {@code count} changes, which stay readable. */
  void finishSync(long count, boolean hasSucceeded) {
    syncFailureCount += hasSucceeded ? 0 : 1;
    while (changeCount - unsyncedChanges.size() < count) {
      Change change = unsyncedChanges.remove();
      if (hasSucceeded || change instanceof Resize) {
        apply(change, durable);
      }
    }
  }

  void flipBit(long bitOffset) {
    current.flipBit(bitOffset);
    durable.flipBit(bitOffset);
  }

  private void addChange(Change change) {
    apply(change, current);
    unsyncedChanges.add(change);
    changeCount++;
  }

  private void persistSomeSectors(PageWrite write, PowerLoss loss) {
    byte[] page = durable.getPage(write.index).clone();
    long minSizeBytes = 0;
    for (int start = 0; start < PAGE_BYTES; start += SECTOR_BYTES) {
      if (loss.keepsChange()) {
        System.arraycopy(write.page, start, page, start, SECTOR_BYTES);
        minSizeBytes = write.minSizeBytes;
      }
    }
    durable.setPage(write.index, page, minSizeBytes);
  }

  private static void apply(Change change, Pages target) {
    switch (change) {
      case PageWrite write -> target.setPage(write.index, write.page, write.minSizeBytes);
      case Resize resize -> target.resize(resize.sizeBytes);
    }
  }
}
