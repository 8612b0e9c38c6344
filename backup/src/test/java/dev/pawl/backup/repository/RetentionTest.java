package dev.pawl.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.frames.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private static final CatalogBackup CATALOG =
      new CatalogBackup(
          new Partitioner(1, 2, 1, List.of()),
          Quotas.DEFAULT,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          0,
          List.of(),
          null);

  private final CountingStore store = new CountingStore();
  private final Repository repository = new Repository(store);
  private final Random random = new Random(1);

  @Test
  void newProcessReadsOneOf120KeptBackups() {
    int partitionCount = 24;
    String lastId = null;
    for (int count = 0; count <= 120; count++) {
      lastId = writeBackup(lastId, /* declaresBase= */ true, partitionCount);
    }
    store.readCount.set(0);

    List<String> deletedIds = deleteOldBackups(120);

    assertThat(deletedIds).hasSize(1);
    assertThat(store.readCount).hasValue(1 + partitionCount);
  }

  @Test
  void deletesOnAllThreads() {
    writeBackup(null, /* declaresBase= */ true, 240);
    writeBackup(null, /* declaresBase= */ true, 240);

    new Repository(store, new Workers(2)).deleteOldBackups(1, null, new RestoreLeases(store), 0);

    assertThat(store.deletingThreads).hasSizeGreaterThanOrEqualTo(8);
  }

  /** Overlapping backups have older bases, and those of earlier releases declare none. */
  @Test
  void keepsExactlyTheObjectsOfKeptBackupsWhateverTheirBases() {
    for (int step = 0; step < 300; step++) {
      List<String> ids = repository.listIds();
      boolean isFull = ids.isEmpty() || random.nextInt(10) == 0;
      writeBackup(isFull ? null : ids.get(random.nextInt(ids.size())), random.nextInt(5) > 0, 3);

      if (random.nextInt(4) == 0) {
        deleteOldBackups(1 + random.nextInt(8));

        assertThat(store.listNames("data/"))
            .filteredOn(name -> store.objects.get(name).length > 0)
            .containsExactlyInAnyOrderElementsOf(listNeededNames());
      }
    }
  }

  private List<String> deleteOldBackups(int keptCount) {
    return new Repository(store).deleteOldBackups(keptCount, null, new RestoreLeases(store), 0);
  }

  private Set<String> listNeededNames() {
    return repository.listIds().stream()
        .flatMap(id -> repository.readManifest(id).indexes().stream())
        .flatMap(index -> Stream.of(index, readPack(index)))
        .map(StoredObject::name)
        .collect(Collectors.toSet());
  }

  private StoredObject readPack(StoredObject index) {
    return repository.readIndex(index).packs().getFirst().object();
  }

  /** Each partition has one pack, which is usually that of {@code baseId}. */
  private String writeBackup(@Nullable String baseId, boolean declaresBase, int partitionCount) {
    Repository.Upload upload = repository.startUpload(random.nextInt());
    if (baseId != null && declaresBase) {
      upload.writeBase(baseId);
    }
    Manifest base = baseId == null ? null : repository.readManifest(baseId);
    List<StoredObject> indexes = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      StoredObject pack =
          base == null || random.nextInt(4) == 0
              ? upload.writeObject(new byte[1])
              : readPack(base.indexes().get(index));
      ChunkIndex chunks = new ChunkIndex(List.of(new ChunkIndex.Pack(pack, 0)), List.of());
      indexes.add(upload.writeObject(RecordCodec.encode(ChunkIndex.class, chunks)));
    }
    return upload.writeManifest(
        new Manifest(0, CATALOG, List.of(), indexes, 0, 0, 0, 0, null, List.of()));
  }

  private static final class CountingStore implements ObjectStore {
    final Map<String, byte[]> objects = new ConcurrentHashMap<>();
    final AtomicInteger readCount = new AtomicInteger();
    final Set<Thread> deletingThreads = ConcurrentHashMap.newKeySet();

    @Override
    public void writeObject(String name, byte[] content) {
      objects.put(name, content);
    }

    @Override
    public byte @Nullable [] readObject(String name) {
      readCount.incrementAndGet();
      return objects.get(name);
    }

    @Override
    public List<String> listNames(String directory) {
      return objects.keySet().stream().filter(name -> name.startsWith(directory)).toList();
    }

    @Override
    public void deleteObject(String name) {
      deletingThreads.add(Thread.currentThread());
      objects.remove(name);
    }
  }
}
