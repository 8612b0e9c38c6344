package dev.pawl.storage.wal.segments;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.disk.MarkerMemory;
import dev.pawl.storage.disk.NoSpaceException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves to the next process on this machine that the disk has every write that this one has
 * confirmed. Thread-safe.
 *
 * <p>The marker is in {@link MarkerMemory}, and holds the WAL's confirmed position. Each start also
 * gives the WAL an empty file whose name has a new nonce, so a disk that has run without this
 * marker never matches it. A <em>continuity</em> is a sequence of starts, of which each but the
 * first was proven.
 *
 * <p>A marker that is not {@linkplain #renew renewed} expires. It then proves no start, but still
 * exposes an old disk.
 */
public final class RestartMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestartMarker.class);
  private static final int FORMAT_VERSION = 2;
  private static final String FILE_PREFIX = "start-";

  /** The uptimes of the machine at which a start can be proven. */
  private record Validity(long startMillis, long endMillis) {
    static final Validity NONE = new Validity(0, 0);

    boolean contains(long uptimeMillis) {
      return startMillis <= uptimeMillis && uptimeMillis < endMillis;
    }
  }

  /**
   * The marker's content.
   *
   * @param firstPosition where the WAL ended at the first start of the continuity
   * @param isOld whether that WAL was proven to be old, and has not recorded that yet
   * @param isSuspended see {@link #suspend}
   */
  private record Content(
      long directoryId,
      long continuityId,
      long nonce,
      long firstPosition,
      long position,
      boolean isOld,
      boolean isSuspended,
      Validity validity) {
    String getContinuityPrefix() {
      return FILE_PREFIX + String.format(Locale.ROOT, "%016x-", continuityId);
    }

    String getFileName() {
      return getContinuityPrefix() + String.format(Locale.ROOT, "%016x", nonce);
    }

    byte[] encode() {
      WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
      writer.writeLong(directoryId).writeLong(continuityId).writeLong(nonce);
      writer.writeLong(firstPosition).writeLong(position);
      writer.writeBoolean(isOld).writeBoolean(isSuspended);
      return writer.writeLong(validity.startMillis()).writeLong(validity.endMillis()).toByteArray();
    }

    static @Nullable Content decode(byte[] encoded) {
      WireReader reader = new WireReader(encoded);
      if (!reader.hasRemaining() || reader.readByte() != FORMAT_VERSION) {
        return null;
      }
      return new Content(
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          reader.readBoolean(),
          reader.readBoolean(),
          new Validity(reader.readLong(), reader.readLong()));
    }
  }

  private final WalDirectory directory;
  private final MarkerMemory memory;
  private final List<String> earlierFileNames;
  private final Content initial;
  private long position;
  private int suspensionCount;
  private Validity validity;

  /**
   * Compares the recovered WAL with the marker of the previous process. Nothing is written yet.
   *
   * @param startMillis the machine's uptime before the recovery of the WAL
   */
  public RestartMarker(
      WalDirectory directory,
      SegmentScanner.Result tail,
      MarkerMemory memory,
      long startMillis,
      RandomGenerator random)
      throws IOException {
    this.directory = directory;
    this.memory = memory;
    earlierFileNames =
        directory.files().listNames(directory.path()).stream()
            .filter(name -> name.startsWith(FILE_PREFIX))
            .toList();
    position = SegmentFormat.toPosition(tail.header().segmentNumber(), tail.endOffset());
    long directoryId = tail.header().owner().directoryId();
    long nonce = random.nextLong();
    Content found = Content.decode(memory.read());
    Content previous = found != null && found.directoryId() == directoryId ? found : null;
    boolean isOld = previous != null && isBehind(previous);
    if (previous != null
        && !isOld
        && !previous.isSuspended()
        && previous.validity().contains(startMillis)
        && tail.damage() == null
        && earlierFileNames.equals(List.of(previous.getFileName()))) {
      initial =
          new Content(
              directoryId,
              previous.continuityId(),
              nonce,
              previous.firstPosition(),
              position,
              false,
              false,
              previous.validity());
    } else {
      initial =
          new Content(directoryId, nonce, nonce, position, position, isOld, false, Validity.NONE);
    }
    validity = initial.validity();
    if (isOld) {
      LOGGER.warn(
          directory.path()
              + " lacks writes that this machine has confirmed; all groups need peers to recover");
    }
  }

  public long getContinuityId() {
    return initial.continuityId();
  }

  /** Returns whether the WAL is proven to lack confirmed writes. */
  public boolean isDiskOld() {
    return initial.isOld();
  }

  /**
   * Binds the disk to a new marker, and deletes the node's other markers, whose disks will lack the
   * writes that follow. Call it once the recovered frames are durable.
   */
  public synchronized void start() throws IOException {
    memory.deleteOtherMarkers(
        encoded -> {
          Content other = Content.decode(encoded);
          return other != null && other.directoryId() == initial.directoryId();
        });
    for (String name : earlierFileNames) {
      directory.files().delete(directory.path().resolve(name));
    }
    try {
      directory.files().createFile(directory.path().resolve(initial.getFileName()));
    } catch (NoSpaceException | FileSystemException full) {
      LOGGER.warn("The next start cannot be proven, because the volume is full: " + full);
    }
    directory.sync();
    writeContent();
  }

  /**
   * Call it when the WAL is durable up to {@code durablePosition}, before any of it is confirmed.
   */
  public synchronized void raisePosition(long durablePosition) {
    position = durablePosition;
    writeContent();
  }

  /** Lets the marker prove a start within {@code lifetimeMillis} from now. */
  public synchronized void renew(long lifetimeMillis) {
    long nowMillis = memory.readUptimeMillis();
    validity = new Validity(nowMillis, nowMillis + lifetimeMillis);
    writeContent();
  }

  /** Leaves the next start unproven, unless {@link #resume} follows. Calls may overlap. */
  public synchronized void suspend() {
    suspensionCount++;
    writeContent();
  }

  public synchronized void resume() {
    suspensionCount--;
    writeContent();
  }

  /**
   * Positions are comparable only within one history. A disk of another continuity that is past the
   * start of the marker's may have run on another machine, or be put back after an older copy.
   */
  private boolean isBehind(Content marker) {
    boolean isSameHistory =
        position <= marker.firstPosition()
            || earlierFileNames.stream()
                .anyMatch(name -> name.startsWith(marker.getContinuityPrefix()));
    return isSameHistory && (position < marker.position() || marker.isOld());
  }

  /** The first frame of a process has a checkpoint, which records that the disk is old. */
  private void writeContent() {
    memory.write(
        new Content(
                initial.directoryId(),
                initial.continuityId(),
                initial.nonce(),
                initial.firstPosition(),
                position,
                initial.isOld() && position == initial.position(),
                suspensionCount > 0,
                validity)
            .encode());
  }
}
