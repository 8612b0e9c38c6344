package dev.pawl.storage.state;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.WriteBatch;
import dev.pawl.storage.disk.Checksums;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The file that lists every group's runs. It is replaced whole, by a rename.
 *
 * <pre>
 * manifest  format version 4 | owner | sequence | group count | groups | purges | CRC32C 4
 * group     id | generation | run count | runs, newest first
 * run       file number | data bytes | index bytes | index checksum 4 | data offset
 * purge     group id | time of the erasure
 * </pre>
 *
 * Format 1 has no owner and no data offsets.
 *
 * <p>A copy is replaced first, so it is never older than the manifest.
 *
 * @param owner null in format 1
 * @param sequence the count of earlier manifests
 */
record Manifest(@Nullable FileOwner owner, long sequence, List<Group> groups) {
  private static final int FORMAT_VERSION = 2;

  /**
   * One group's rows.
   *
   * @param generation how many times the group was deleted; the WAL records the same number
   * @param purgeMillis of the earliest erasure whose rows the runs may hold, or {@link
   *     WriteBatch#NO_PURGE}
   */
  record Group(int groupId, int generation, List<Run.Descriptor> runs, long purgeMillis) {
    Group(int groupId, int generation, List<Run.Descriptor> runs) {
      this(groupId, generation, runs, WriteBatch.NO_PURGE);
    }
  }

  static Path getPath(Path directory) {
    return directory.resolve("MANIFEST");
  }

  /**
   * Releases that keep no copy stage each manifest under this name, so their first commit removes
   * the copy before it is stale.
   */
  static Path getCopyPath(Path directory) {
    return directory.resolve("MANIFEST.new");
  }

  static Manifest read(FileSystem files, Path path) throws IOException {
    return decode(FileOperations.readFile(files, path, Integer.MAX_VALUE), path);
  }

  static Manifest decode(byte[] bytes, Path path) throws IOException {
    int length = bytes.length - Integer.BYTES;
    if (length < 0 || Checksums.compute(bytes, 0, length) != Bytes.getInt(bytes, length)) {
      throw new DamagedDataException(path + " has a checksum mismatch");
    }
    try {
      WireReader reader = new WireReader(bytes, 0, length);
      int version = reader.readInt();
      if (version < 1 || version > FORMAT_VERSION) {
        throw new UnsupportedFormatException(path, version, FORMAT_VERSION);
      }
      FileOwner owner = version == 1 ? null : FileOwner.decode(reader);
      long sequence = reader.readVarint();
      List<Group> groups = new ArrayList<>();
      for (int count = reader.readCount(); count > 0; count--) {
        groups.add(
            new Group((int) reader.readVarint(), reader.readCount(), decodeRuns(reader, version)));
      }
      Map<Integer, Long> purgeTimes = new HashMap<>();
      while (reader.hasRemaining()) {
        purgeTimes.put((int) reader.readVarint(), reader.readVarint());
      }
      groups.replaceAll(
          it ->
              new Group(
                  it.groupId,
                  it.generation,
                  it.runs,
                  purgeTimes.getOrDefault(it.groupId, it.purgeMillis)));
      return new Manifest(owner, sequence, groups);
    } catch (MalformedDataException error) {
      throw new DamagedDataException(path + " is invalid", error);
    }
  }

  byte[] encode() {
    WireWriter writer = new WireWriter().writeInt(FORMAT_VERSION);
    Objects.requireNonNull(owner).encode(writer);
    writer.writeVarint(sequence).writeVarint(groups.size());
    for (Group group : groups) {
      writer.writeVarint(group.groupId).writeVarint(group.generation);
      writer.writeVarint(group.runs.size());
      for (Run.Descriptor run : group.runs) {
        writer.writeVarint(run.fileNumber()).writeVarint(run.dataBytes());
        writer.writeVarint(run.indexBytes()).writeInt(run.indexChecksum());
        writer.writeVarint(run.dataOffset());
      }
    }
    for (Group group : groups) {
      if (group.purgeMillis != WriteBatch.NO_PURGE) {
        writer.writeVarint(group.groupId).writeVarint(group.purgeMillis);
      }
    }
    return writer.writeInt(Checksums.compute(writer.getArray(), 0, writer.getSize())).toByteArray();
  }

  private static List<Run.Descriptor> decodeRuns(WireReader reader, int version) {
    List<Run.Descriptor> runs = new ArrayList<>();
    for (int count = reader.readCount(); count > 0; count--) {
      runs.add(
          new Run.Descriptor(
              reader.readVarint(),
              reader.readVarint(),
              reader.readCount(),
              reader.readInt(),
              version == 1 ? 0 : reader.readCount()));
    }
    return runs;
  }
}
