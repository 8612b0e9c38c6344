package dev.pawl.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.wire.Sha256;
import dev.pawl.storage.SimulatedNode;
import dev.pawl.storage.blob.BlobWriter.Result;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BlobStoreTest {
  private static final Path DIRECTORY = SimulatedDisk.DIRECTORY.resolve("data/blobs");
  private static final int CHUNK_BYTES = 700;

  private final byte[] content = new byte[2_000];
  private final String sha256;
  private final List<Result> results = new ArrayList<>();
  private SimulatedNode node = new SimulatedNode(1);
  private BlobStore store = openStore();

  BlobStoreTest() {
    new SplittableRandom(1).nextBytes(content);
    sha256 = Sha256.computeHex(content);
  }

  @Test
  void blobThatWasReportedDurableSurvivesAPowerLossAtAnyTime() {
    int listedCount = 0;
    SplittableRandom random = new SplittableRandom(1);
    for (int seed = 0; seed < 300; seed++) {
      node = new SimulatedNode(seed);
      store = openStore();
      node.getDisk().setExtraLatencyNanos(10_000_000);
      startWrite(store.createWriter(sha256, content.length), content, 0);
      node.runFor(Duration.ofMillis(random.nextInt(70)));
      if (seed % 2 == 0) {
        node.getDisk().kill();
        store = openStore();
      }
      boolean isReportedDurable = store.contains(sha256);
      node.getDisk().crash();
      store = openStore();

      if (isReportedDurable || store.contains(sha256)) {
        listedCount++;
        assertThat(readAll()).as("seed %d", seed).isEqualTo(content);
      }
      assertThat(node.getDisk().listFiles(DIRECTORY)).hasSameSizeAs(store.getHashes());
    }
    assertThat(listedCount).isBetween(30, 270);
  }

  @Test
  void writeOfOtherContentLeavesNoFile() {
    byte[] changed = content.clone();
    changed[1_999]++;

    assertThat(write(changed, content.length)).isEqualTo(Result.MISMATCH);
    assertThat(write(content, content.length + 1)).isEqualTo(Result.MISMATCH);
    assertThat(write(content, content.length - 1)).isEqualTo(Result.MISMATCH);
    assertThat(node.getDisk().listFiles(DIRECTORY)).isEmpty();
  }

  @Test
  void fullVolumeRefusesAWrite() {
    node.getDisk().setFull(true);
    assertThat(write(content, content.length)).isEqualTo(Result.NO_SPACE);

    node.getDisk().setFull(false);
    assertThat(write(content, content.length)).isEqualTo(Result.COMPLETE);
  }

  @Test
  void readOrScrubberDeletesAndReportsADamagedBlob() {
    List<String> lostHashes = new ArrayList<>();
    store.setLossListener(lostHashes::add);

    write(content, content.length);
    node.getDisk().flipBit(DIRECTORY.resolve(sha256), 1_000);
    assertThat(readAll()).isNull();
    write(content, content.length);
    node.getDisk().flipBit(DIRECTORY.resolve(sha256), 1_000);
    node.runFor(Duration.ofSeconds(10));

    assertThat(lostHashes).containsExactly(sha256, sha256);
    assertThat(store.getHashes()).isEmpty();
    assertThat(node.getDisk().listFiles(DIRECTORY)).isEmpty();
  }

  @Test
  void writeThatFollowsADeletionStays() {
    for (int count = 0; count < 50; count++) {
      store.delete(sha256);
      assertThat(write(content, content.length)).isEqualTo(Result.COMPLETE);
      assertThat(readAll()).isEqualTo(content);
    }
  }

  private BlobStore openStore() {
    return node.getDisk().getStorage().openBlobStore(Runnable::run);
  }

  private Result write(byte[] bytes, long sizeBytes) {
    results.clear();
    startWrite(store.createWriter(sha256, sizeBytes), bytes, 0);
    node.waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  private void startWrite(BlobWriter writer, byte[] bytes, int offset) {
    int end = Math.min(offset + CHUNK_BYTES, bytes.length);
    Consumer<Result> onWritten =
        result -> {
          if (result == Result.INCOMPLETE) {
            startWrite(writer, bytes, end);
          } else {
            results.add(result);
          }
        };
    writer.append(Arrays.copyOfRange(bytes, offset, end), onWritten);
  }

  private byte[] readAll() {
    List<byte[]> answers = new ArrayList<>();
    store.readAll(sha256, answers::add);
    node.waitUntil(() -> !answers.isEmpty());
    return answers.getFirst();
  }
}
