package dev.pawl.storage;

import static dev.pawl.storage.TestNode.createEntry;
import static dev.pawl.storage.TestNode.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.storage.local.LocalPlatform;
import dev.pawl.storage.node.NodeStorage;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills a process whose loops append, flush and release while segments are recycled. */
@Tag("slow")
class KilledProcessTest {
  private static final int LOOP_COUNT = 4;
  private static final int PAYLOAD_BYTES = 3000;
  private static final StorageConfig CONFIG =
      DiskNode.SMALL_CONFIG.withHistory(Duration.ofDays(1), 0);

  @TempDir Path directory;

  @Test
  @Timeout(120)
  void recoversEveryConfirmedEntry() throws IOException, InterruptedException {
    for (int round = 1; round <= 3; round++) {
      long[] confirmedIndexes = runAndKillChild(round * 1500);
      try (DiskNode node = new DiskNode(directory, CONFIG)) {
        assertThat(node.getNodeStorage().hasQuarantinedData()).isFalse();
        for (int groupId = 0; groupId < LOOP_COUNT; groupId++) {
          checkGroup(node, groupId, confirmedIndexes[groupId]);
        }
      }
    }
  }

  private static void checkGroup(DiskNode node, int groupId, long confirmedIndex) {
    GroupLog log = node.getLog(groupId);
    long baseIndex = log.getBaseIndex();
    assertThat(log.getLastIndex()).isGreaterThanOrEqualTo(confirmedIndex);
    assertThat(Long.parseLong(node.readRows(groupId).getOrDefault("flushed", "0")))
        .isGreaterThanOrEqualTo(baseIndex);
    List<LogEntry> expected =
        LongStream.rangeClosed(baseIndex + 1, log.getLastIndex())
            .mapToObj(index -> createEntry(index, groupId, PAYLOAD_BYTES))
            .toList();
    assertThat(describeEntries(node.readEntries(groupId, baseIndex + 1, Integer.MAX_VALUE)))
        .isEqualTo(describeEntries(expected));
  }

  private long[] runAndKillChild(int confirmationCount) throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    long[] confirmedIndexes = new long[LOOP_COUNT];
    try (BufferedReader output = child.inputReader()) {
      for (int count = 0; count < confirmationCount; count++) {
        String[] fields = output.readLine().split(" ", -1);
        confirmedIndexes[Integer.parseInt(fields[0])] = Long.parseLong(fields[1]);
        if (count == 0) {
          assertThatThrownBy(() -> new DiskNode(directory, CONFIG)).hasMessageContaining("in use");
        }
      }
    } finally {
      child.destroyForcibly().waitFor();
    }
    return confirmedIndexes;
  }

  /** One loop of the killed process. It prints its group and each index that is confirmed. */
  record Child(Storage storage, int groupId) {
    public static void main(String[] arguments) throws IOException {
      NodeStorage node =
          LocalPlatform.openStorage(
              Path.of(arguments[0]),
              CONFIG,
              Format1Check.NONE,
              error -> Runtime.getRuntime().halt(1));
      for (int groupId = 0; groupId < LOOP_COUNT; groupId++) {
        ExecutorService loop = Executors.newSingleThreadExecutor();
        loop.execute(new Child(node.createLoopStorage(loop), groupId)::appendNextEntry);
      }
    }

    private void appendNextEntry() {
      GroupLog log = storage.openLog(groupId);
      long index = log.getLastIndex() + 1;
      log.append(createEntry(index, groupId, PAYLOAD_BYTES));
      if (log.isFlushNeeded()) {
        SnapshotStore store = storage.openStore(groupId);
        store.write(
            TestNode.createBatch("flushed", "" + index), () -> {}, () -> log.release(index));
        store.requestSync();
      }
      storage.sync(
          () -> {
            System.out.println(groupId + " " + index);
            appendNextEntry();
          });
    }
  }
}
