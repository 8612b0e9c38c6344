package dev.pawl.storage.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.storage.Format1Check;
import dev.pawl.storage.Storage;
import dev.pawl.storage.disk.MarkerMemory;
import dev.pawl.storage.node.NodeStorage;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class MarkerFileTest {
  private static final String ADDRESS = "127.0.0.1:7400";
  private static final byte[] CONTENT = {1, 2, 3};

  @TempDir private Path directory;
  private Path runtimeDirectory;

  @BeforeEach
  void createRuntimeDirectory() throws IOException {
    runtimeDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "marker-test-");
    try (MarkerMemory marker = open("data", ADDRESS)) {
      marker.write(new byte[100]);
      marker.write(CONTENT);
    }
  }

  @AfterEach
  void deleteRuntimeDirectory() throws IOException {
    LocalPlatform.deleteRecursively(runtimeDirectory);
  }

  @Test
  void onlyTheSameDirectoryAndAddressReadTheMarker() throws IOException {
    assertThat(read("copy", ADDRESS)).isEmpty();
    assertThat(read("data", "127.0.0.1:7500")).isEmpty();
    assertThat(read("data", ADDRESS)).isEqualTo(CONTENT);
  }

  @Test
  void markerOfAnotherBootOfTheKernelIsIgnored() throws IOException {
    Path file = listMarkers().getFirst();
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    String otherId = new StringBuilder(bootId).reverse().toString();

    replaceText(file, bootId, otherId);

    assertThat(read("data", ADDRESS)).isEmpty();
  }

  @Test
  void lockedMarkerIsNeitherSharedNorDeleted() throws IOException {
    try (MarkerMemory _ = open("data", ADDRESS)) {
      assertThatThrownBy(() -> open("data", ADDRESS)).hasMessageContaining("has locked");
      MarkerFile.deleteMarkers(runtimeDirectory, directory.toRealPath());
      assertThat(listMarkers()).hasSize(1);
    }

    MarkerFile.deleteMarkers(runtimeDirectory, directory.toRealPath());

    assertThat(listMarkers()).isEmpty();
  }

  @Test
  void startDeletesTheMarkersOfDeletedDataDirectories() throws IOException {
    Files.delete(directory.resolve("data"));

    open("other", ADDRESS).close();

    assertThat(listMarkers()).hasSize(1);
    assertThat(read("data", ADDRESS)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 127.0.0.1:7400", "true, 127.0.0.1:7500", "false, 127.0.0.1:7400"})
  void returnFromAnotherDataDirectoryIsNotProven(boolean isCopy, String otherAddress)
      throws IOException {
    long continuityId = runStorage("first", ADDRESS);
    assertThat(runStorage("first", ADDRESS)).isEqualTo(continuityId);
    if (isCopy) {
      copyDirectory("first", "second");
    }

    runStorage("second", otherAddress);

    assertThat(runStorage("first", ADDRESS)).isNotEqualTo(continuityId);
  }

  @Test
  void nodeWithAnotherAddressOrNetworkNamespaceKeepsItsProof() throws IOException {
    long continuityId = runStorage("first", ADDRESS);
    runStorage("second", "127.0.0.1:7500");
    String namespace = Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
    for (Path file : listMarkers()) {
      replaceText(file, namespace, new StringBuilder(namespace).reverse().toString());
    }

    runStorage("third", ADDRESS);

    assertThat(runStorage("first", ADDRESS)).isEqualTo(continuityId);
  }

  @Test
  void startKeepsTheMarkerOfARunningNode() throws IOException {
    try (MarkerMemory _ = open("data", ADDRESS)) {
      runStorage("second", ADDRESS);
    }

    assertThat(read("data", ADDRESS)).isEqualTo(CONTENT);
  }

  @Test
  void uptimeAdvancesInMilliseconds() throws Exception {
    try (MarkerMemory marker = open("data", ADDRESS)) {
      long startNanos = System.nanoTime();
      long startMillis = marker.readUptimeMillis();
      Thread.sleep(100);
      long elapsedMillis = marker.readUptimeMillis() - startMillis;

      // The kernel reports hundredths of a second.
      assertThat(elapsedMillis)
          .isBetween(90L, Duration.ofNanos(System.nanoTime() - startNanos).toMillis() + 11);
    }
  }

  @Test
  void runtimeDirectoryMustBeATmpfs() {
    assertThatThrownBy(() -> MarkerFile.open(Path.of("/proc"), directory, ADDRESS))
        .hasMessageContaining("runtime-directory /proc is unusable")
        .hasMessageContaining("expected tmpfs");
  }

  private MarkerMemory open(String dataName, String address) throws IOException {
    return MarkerFile.open(runtimeDirectory, directory.resolve(dataName), address);
  }

  private byte[] read(String dataName, String address) throws IOException {
    try (MarkerMemory marker = open(dataName, address)) {
      return marker.read();
    }
  }

  /** Opens and closes a storage, and returns its continuity id. */
  private long runStorage(String dataName, String address) throws IOException {
    try (NodeStorage storage =
        LocalPlatform.openStorage(
            directory.resolve(dataName),
            SimulatedDisk.SMALL_CONFIG,
            new LocalPlatform.SystemClock(),
            open(dataName, address),
            Format1Check.NONE,
            Throwable::printStackTrace)) {
      Storage loopStorage = storage.createLoopStorage(Runnable::run);
      loopStorage.renewRestartMarker(Duration.ofHours(1).toMillis());
      return loopStorage.getContinuityId();
    }
  }

  private void copyDirectory(String sourceName, String targetName) throws IOException {
    Path source = directory.resolve(sourceName);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(targetName).resolve(source.relativize(path)));
      }
    }
  }

  private static void replaceText(Path file, String text, String replacement) throws IOException {
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace(text, replacement), ISO_8859_1);
  }

  private List<Path> listMarkers() throws IOException {
    try (Stream<Path> paths = Files.walk(runtimeDirectory)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }
}
