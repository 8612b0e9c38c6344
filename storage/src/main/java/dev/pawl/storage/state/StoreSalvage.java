package dev.pawl.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOperations;
import dev.pawl.storage.disk.Quarantine;
import dev.pawl.storage.disk.StorageContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the runs that {@link DamagedGroups} has quarantined, and leaves them unchanged. Its methods
 * block, apart from {@link #isPossible}. Thread-safe.
 */
final class StoreSalvage {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreSalvage.class);
  private static final String REPORT_NAME = "lost-instances.txt";
  private static final int CHUNK_BYTES = 1 << 20;

  interface RowConsumer {
    void accept(KeyValue row) throws IOException;
  }

  private record Source(Path directory, Manifest.Group group) {}

  private final RunFiles files;
  private final Quarantine quarantine;
  private final StorageContext context;
  private final StoreThreads threads;

  StoreSalvage(
      RunFiles files, Quarantine quarantine, StorageContext context, StoreThreads threads) {
    this.files = files;
    this.quarantine = quarantine;
    this.context = context;
    this.threads = threads;
  }

  boolean isPossible(GroupRuns group) {
    return group.getGeneration() > 0 && !quarantine.isEmpty();
  }

  /** Passes each row of the group's previous generation; returns false unless all are intact. */
  boolean tryReadRows(GroupRuns group, RowConsumer consumer) throws IOException {
    Source source = findSource(group);
    if (source == null) {
      return false;
    }
    // These runs are never released, since that would recycle their files.
    RunFiles sourceFiles =
        new RunFiles(source.directory, files.getOwner(), Duration.ZERO, context, threads);
    List<Run> runs = new ArrayList<>();
    try {
      for (Run.Descriptor descriptor : source.group.runs()) {
        runs.add(Run.open(sourceFiles, descriptor));
      }
      for (List<KeyValue> rows = scanRows(runs, Bytes.EMPTY); !rows.isEmpty(); ) {
        for (KeyValue row : rows) {
          consumer.accept(row);
        }
        byte[] lastKey = rows.getLast().key();
        rows = scanRows(runs, Arrays.copyOf(lastKey, lastKey.length + 1));
      }
    } catch (DamagedDataException damage) {
      LOGGER.error("Cannot salvage group {}: {}", group.getGroupId(), damage.getMessage());
      return false;
    }
    LOGGER.warn("Group {} continues from its rows in {}", group.getGroupId(), source.directory);
    return true;
  }

  /** The report may name keys, so it expires with the directory, which an erasure depends on. */
  void saveReport(GroupRuns group, List<String> lines) throws IOException {
    Source source = findSource(group);
    if (source != null) {
      Path path = source.directory.resolve(REPORT_NAME);
      byte[] content = (String.join("\n", lines) + "\n").getBytes(UTF_8);
      files.awaitSpace(() -> FileOperations.tryWriteFile(context.files(), path, content));
      context.files().syncDirectory(source.directory);
      LOGGER.warn(
          "Group {} has lost the {} instances that {} lists",
          group.getGroupId(),
          lines.size(),
          path);
    }
  }

  private static List<KeyValue> scanRows(List<Run> runs, byte[] start) throws IOException {
    return QueryView.runQuery(runs, view -> view.scan(start, null, CHUNK_BYTES));
  }

  private @Nullable Source findSource(GroupRuns group) throws IOException {
    for (Path directory : quarantine.listDirectories()) {
      Manifest manifest = findManifest(directory);
      if (manifest != null
          && manifest.owner() != null
          && manifest.owner().directoryId() == files.getOwner().directoryId()) {
        for (Manifest.Group listed : manifest.groups()) {
          if (listed.groupId() == group.getGroupId()
              && listed.generation() == group.getGeneration() - 1
              && !listed.runs().isEmpty()) {
            return new Source(directory, listed);
          }
        }
      }
    }
    return null;
  }

  private @Nullable Manifest findManifest(Path directory) throws IOException {
    try {
      return Manifest.read(context.files(), Manifest.getPath(directory));
    } catch (DamagedDataException _) {
      return null; // A directory of segments has none.
    }
  }
}
