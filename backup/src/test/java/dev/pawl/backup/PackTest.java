package dev.pawl.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.backup.repository.ChunkIndex;
import dev.pawl.backup.repository.Chunker;
import dev.pawl.backup.repository.PackReader;
import dev.pawl.backup.repository.PackWriter;
import dev.pawl.backup.repository.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackTest {
  private final Random random = new Random(1);
  private final Map<StoredObject, byte[]> objects = new HashMap<>();
  private long uploadedBytes;

  @Test
  void copiesOnlyTheChunksAroundChangesAndInsertions() {
    byte[] content = drawBytes(8 << 20);
    ChunkIndex first = writeContent(ChunkIndex.EMPTY, content);
    uploadedBytes = 0;
    byte[] changed = ByteBuffer.allocate(content.length + 3).put(drawBytes(3)).put(content).array();
    changeBytes(changed, 20);

    ChunkIndex second = writeContent(first, changed);

    assertThat(uploadedBytes).isLessThan(21L * Chunker.MAX_CHUNK_BYTES);
    checkContent(first, content);
    checkContent(second, changed);
  }

  @Test
  void readsEachPackOnceAndDropsOldOnesAfterManyBackups() {
    byte[] content = drawBytes(1 << 20);
    ChunkIndex index = writeContent(ChunkIndex.EMPTY, content);
    StoredObject firstPack = index.packs().getFirst().object();

    for (int count = 1; count <= 2 * PackWriter.MAX_REUSE_COUNT; count++) {
      changeBytes(content, 10);
      index = writeContent(index, content);

      checkContent(index, content);
      assertThat(index.packs().stream().anyMatch(pack -> pack.object().equals(firstPack)))
          .isEqualTo(count <= PackWriter.MAX_REUSE_COUNT);
    }
  }

  @Test
  void storesEmptyAndUniformContent() {
    for (byte[] content : List.of(new byte[0], new byte[5 << 20])) {
      checkContent(writeContent(writeContent(ChunkIndex.EMPTY, content), content), content);
    }
  }

  private byte[] drawBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  private void changeBytes(byte[] content, int count) {
    random.ints(count, 0, content.length).forEach(offset -> content[offset]++);
  }

  private ChunkIndex writeContent(ChunkIndex previous, byte[] content) {
    PackWriter writer =
        new PackWriter(
            previous,
            pack -> {
              StoredObject object = new StoredObject("pack-" + objects.size(), "", pack.length);
              objects.put(object, pack);
              uploadedBytes += pack.length;
              return object;
            });
    writer.addBytes(content);
    return writer.finishIndex();
  }

  private void checkContent(ChunkIndex index, byte[] expected) {
    List<StoredObject> downloads = new ArrayList<>();
    PackReader reader =
        new PackReader(
            index,
            object -> {
              downloads.add(object);
              return objects.get(object);
            });

    assertThat(reader.readBytes(expected.length)).isEqualTo(expected);
    assertThat(reader.hasRemaining()).isFalse();
    assertThat(downloads).hasSameSizeAs(index.packs()).doesNotHaveDuplicates();
  }
}
