package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.Format1Check;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.SnapshotStore;
import dev.pawl.storage.Storage;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.WriteBatch;
import dev.pawl.storage.local.LocalPlatform;
import dev.pawl.storage.node.NodeStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes one format version in the fixture. The node must name it, stop, and keep the data. */
@Timeout(300)
@Tag("slow")
class FormatRefusalTest {
  private static final int NEWER_VERSION = 4;
  private static final byte[] NEWER_VALUE = {NEWER_VERSION};
  private static final int WAL_VERSION_OFFSET = 4;
  private static final int WAL_CHECKSUM_OFFSET = 28;

  @TempDir Path directory;
  private Path dataPath;

  @BeforeEach
  void extractFixture() throws IOException {
    FormatFixture.extractArchive(1, directory);
    dataPath = directory.resolve("data");
  }

  /** Release 0.1.0 refuses a directory that has any marker but its own. */
  @Test
  void raisesDirectoryVersionWhenItOpensFormat1() throws IOException {
    new FixtureNode(directory).close();
    assertThat(dataPath.resolve("format-2")).exists();
    assertThat(dataPath.resolve("format-1")).doesNotExist();
  }

  /** A newer release may lay its files out in any way, so they must not be checked for damage. */
  @ParameterizedTest
  @ValueSource(strings = {"3", "0", "next"})
  void refusesDirectoryWhoseFilesAreUnreadable(String version) throws IOException {
    Files.move(dataPath.resolve("format-1"), dataPath.resolve("format-" + version));
    for (Path file : FormatFixture.listFiles(dataPath)) {
      Files.writeString(file, "another layout");
    }
    checkFilesAreRefused("data", version);
  }

  @ParameterizedTest
  @ValueSource(ints = {NEWER_VERSION, 0})
  void refusesWalSegment(int version) throws IOException {
    Path segment = FormatFixture.listFiles(dataPath.resolve("wal")).getLast();
    writeVersion(segment, version, WAL_VERSION_OFFSET, WAL_CHECKSUM_OFFSET);
    checkFilesAreRefused(".wal", Integer.toString(version));
  }

  /** Runs have no version of their own: they have that of the manifest that lists them. */
  @Test
  void refusesManifestBeforeReadingItsRuns() throws IOException {
    Path manifest = dataPath.resolve("state/MANIFEST");
    for (Path file : FormatFixture.listFiles(dataPath.resolve("state"))) {
      if (!file.equals(manifest)) {
        Files.writeString(file, "another layout");
      }
    }
    writeVersion(manifest, NEWER_VERSION, 0, (int) Files.size(manifest) - Integer.BYTES);
    checkFilesAreRefused("MANIFEST", String.valueOf(NEWER_VERSION));
  }

  @ParameterizedTest
  @CsvSource({
    "0, 636f756e74657273, the catalog",
    "1, 680000000000000000, a stored partition",
    "1, 00, a replica's store cut"
  })
  void refusesStoredRow(int groupId, String hexKey, String subject) throws Exception {
    changeStorage(
        (storage, onDurable) -> {
          WriteBatch batch = new WriteBatch();
          batch.put(HexFormat.of().parseHex(hexKey), NEWER_VALUE);
          SnapshotStore store = storage.openStore(groupId);
          store.write(batch, () -> {}, onDurable);
          store.requestSync();
        });
    checkContentIsRefused(subject);
  }

  @ParameterizedTest
  @CsvSource({"0, the catalog", "1, a log entry"})
  void refusesLogEntry(int groupId, String subject) throws Exception {
    changeStorage(
        (storage, onDurable) -> {
          GroupLog log = storage.openLog(groupId);
          long index = log.getLastIndex();
          log.append(new LogEntry(index + 1, log.getTerm(index), LogEntry.COMMAND, NEWER_VALUE));
          storage.sync(onDurable);
        });
    checkContentIsRefused(subject);
  }

  @ParameterizedTest
  @CsvSource({"1, a replica's hard state", Integer.MAX_VALUE + ", the node's identity"})
  void refusesHardState(int groupId, String subject) throws Exception {
    changeStorage(
        (storage, onDurable) -> {
          storage.openLog(groupId).saveHardState(NEWER_VALUE);
          storage.sync(onDurable);
        });
    checkContentIsRefused(subject);
  }

  private void checkFilesAreRefused(String subject, String version) throws IOException {
    Map<Path, Integer> hashesBefore = FormatFixture.hashFiles(dataPath);
    assertThatThrownBy(() -> new FixtureNode(directory).close())
        .hasMessageMatching(createRefusalPattern(subject, version));
    assertThat(FormatFixture.hashFiles(dataPath)).containsAllEntriesOf(hashesBefore);
    assertThat(directory.resolve("damaged-1")).doesNotExist();
  }

  /** The second start shows that the first one neither dropped nor replaced what it refused. */
  private void checkContentIsRefused(String subject) {
    checkNodeStops(subject);
    checkNodeStops(subject);
  }

  private void checkNodeStops(String subject) {
    assertThatThrownBy(
            () -> {
              try (FixtureNode node = new FixtureNode(directory)) {
                throw node.awaitFatalError();
              }
            })
        .hasMessageMatching(createRefusalPattern(subject, String.valueOf(NEWER_VERSION)));
    assertThat(directory.resolve("damaged-1")).doesNotExist();
    assertThat(directory.resolve("data/DAMAGED")).doesNotExist();
  }

  private static String createRefusalPattern(String subject, String version) {
    return ".*%s has format version %s, and this release reads only .+; run the release that wrote it"
        .formatted(Pattern.quote(subject), version);
  }

  /** Runs {@code change} on the stopped node's storage, until it calls its second argument. */
  private void changeStorage(BiConsumer<Storage, Runnable> change) throws Exception {
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    AtomicBoolean isDurable = new AtomicBoolean();
    StorageConfig config = StorageConfig.DEFAULT.withLogBytes(16 << 20);
    try (NodeStorage storage =
        LocalPlatform.openStorage(
            directory, config, Format1Check.NONE, Throwable::printStackTrace)) {
      change.accept(storage.createLoopStorage(callbacks::add), () -> isDurable.set(true));
      while (!isDurable.get()) {
        callbacks.take().run();
      }
    }
  }

  /** Sets a file's version, and the CRC32C of all bytes before {@code checksumOffset}. */
  private static void writeVersion(Path file, int version, int versionOffset, int checksumOffset)
      throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Bytes.putInt(bytes, versionOffset, version);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, checksumOffset);
    Bytes.putInt(bytes, checksumOffset, (int) checksum.getValue());
    Files.write(file, bytes);
  }
}
