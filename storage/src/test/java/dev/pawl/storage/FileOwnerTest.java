package dev.pawl.storage;

import static dev.pawl.storage.DiskNode.SMALL_CONFIG;
import static dev.pawl.storage.TestNode.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.storage.disk.ForeignDataException;
import dev.pawl.storage.local.LocalPlatform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gives node 1 of cluster 0xa1 some files of another node. */
class FileOwnerTest {
  private static final long CLUSTER_ID = 0xa1;

  @TempDir Path directory;
  @TempDir Path otherDirectory;

  @ParameterizedTest
  @CsvSource({
    "data, 0xb2, 1",
    "data, 0xa1, 2",
    "data/state, 0xb2, 1",
    "data/state, 0xa1, 2",
    "data/state/MANIFEST, 0xb2, 1",
    "data/state/000000000001.run, 0xb2, 1",
    "data/state/000000000002.run, 0xa1, 2",
    "data/wal, 0xb2, 1",
    "data/wal, 0xa1, 2",
    "data/wal/0000000001.wal, 0xb2, 1",
    "data/wal/0000000004.wal, 0xa1, 2"
  })
  void refusesForeignFilesAndKeepsThem(String name, long otherClusterId, int otherNodeId)
      throws IOException {
    DiskNode node = writeNode(directory, CLUSTER_ID, 1, 1);
    writeNode(otherDirectory, otherClusterId, otherNodeId, 2);
    LocalPlatform.deleteRecursively(directory.resolve(name));
    Files.move(otherDirectory.resolve(name), directory.resolve(name));
    Map<Path, Integer> hashesBefore = hashFiles();

    assertThatThrownBy(node::open)
        .cause()
        .isInstanceOf(ForeignDataException.class)
        .hasMessageContainingAll(
            "node 1 of cluster a1", "node %d of cluster %x".formatted(otherNodeId, otherClusterId));

    assertThat(hashFiles()).isEqualTo(hashesBefore);
  }

  @Test
  void refusesStoreOfAnEarlierDirectoryOfTheSameNode() throws IOException {
    DiskNode node = writeNode(directory, CLUSTER_ID, 1, 1);
    writeNode(otherDirectory, CLUSTER_ID, 1, 2);
    LocalPlatform.deleteRecursively(directory.resolve("data/state"));
    Files.move(otherDirectory.resolve("data/state"), directory.resolve("data/state"));

    assertThatThrownBy(node::open).cause().isInstanceOf(ForeignDataException.class);
  }

  @Test
  void acceptsAllDataOfAnEarlierDirectoryOfTheSameNode() throws IOException {
    DiskNode node = writeNode(directory, CLUSTER_ID, 1, 1);
    writeNode(otherDirectory, CLUSTER_ID, 1, 2);
    LocalPlatform.deleteRecursively(directory.resolve("data"));
    Files.move(otherDirectory.resolve("data"), directory.resolve("data"));

    node.open();

    try (node) {
      assertThat(node.readRows(2)).containsOnlyKeys("key");
    }
  }

  @Test
  void emptiedNodeMayJoinAnotherCluster() throws IOException {
    writeNode(directory, CLUSTER_ID, 1, 1);
    LocalPlatform.deleteRecursively(directory.resolve("data"));

    DiskNode node = writeNode(directory, 0xb2, 2, 1);
    node.open();

    try (node) {
      assertThat(node.readRows(1)).containsOnlyKeys("key");
    }
  }

  /** Returns a closed node that has a run and about two segments per group. */
  private static DiskNode writeNode(Path path, long clusterId, int nodeId, int groupCount) {
    try (DiskNode node = new DiskNode(path, SMALL_CONFIG)) {
      node.getStorage().setOwner(clusterId, nodeId);
      for (int groupId = 1; groupId <= groupCount; groupId++) {
        node.appendEntries(groupId, 1, 120, 1000);
        node.syncLogs();
        node.writeDurably(groupId, createBatch("key", "value"));
      }
      return node;
    }
  }

  private Map<Path, Integer> hashFiles() throws IOException {
    Map<Path, Integer> hashes = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory.resolve("data"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
