package dev.pawl.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.backup.repository.Manifest;
import dev.pawl.protocol.BackupItem.SavedInstance;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.Ledger.ErasedKey;
import dev.pawl.protocol.Ledger.Eviction;
import dev.pawl.protocol.Ledger.KeyDigest;
import dev.pawl.protocol.Ledger.RevokedTokens;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RestoreLedgerTest {
  private static final int STREAM_ID = 1;
  private static final int KEY_COUNT = 12;
  private static final SavedTenant TENANT = new SavedTenant(5, "acme", Quotas.DEFAULT, List.of());
  private static final long TENANT_HASH = ConnectorBinding.hashName("acme");
  private static final CatalogBackup ORIGINAL = createCatalog(1, 4);
  private static final CatalogBackup OTHER = createCatalog(2, 4);
  private static final Token TOKEN = new Token("id", "acme", Principal.Role.SEND, 0, null);
  private static final Token CLUSTER_TOKEN = new Token("all", null, Principal.Role.SEND, 0, null);

  /** A catalog whose ledger has room for four keys. Its clock is its version. */
  private static final class CatalogModel {
    final SequencedMap<Integer, ErasedKey> entriesByKey = new LinkedHashMap<>();
    @Nullable Eviction eviction;
    long version = 1;
    int lossIdFloor;

    void eraseKey(int key) {
      entriesByKey.putLast(key, createEntry(key, ++version, version));
      if (entriesByKey.size() > 4) {
        long evicted = entriesByKey.pollFirstEntry().getValue().catalogVersion();
        eviction = new Eviction(Eviction.getBucket(TENANT_HASH), evicted, evicted);
      }
    }

    void loseLastErasure() {
      entriesByKey.pollLastEntry();
      lossIdFloor++;
    }

    Ledger copyLedger() {
      List<Ledger.Entry> entries = new ArrayList<>(entriesByKey.values());
      if (eviction != null) {
        entries.add(eviction);
      }
      return new Ledger(++version, lossIdFloor, version, entries);
    }
  }

  @Test
  void appliesEveryLaterErasureUpToItsEndAndNoEarlierOne() {
    Set<Boolean> outcomes = new HashSet<>();
    for (int seed = 0; seed < 2_000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      CatalogModel model = new CatalogModel();
      random.ints(random.nextInt(8), 0, KEY_COUNT).forEach(model::eraseKey);
      RestoreLedger ledger = startRestore(ORIGINAL, model.copyLedger());
      long[] firstErasureMillis = new long[KEY_COUNT];
      for (int step = random.nextInt(20); step > 0; step--) {
        int key = random.nextInt(KEY_COUNT);
        switch (random.nextInt(20)) {
          case 0 -> model.loseLastErasure();
          case 1, 2, 3, 4, 5 -> ledger.addCopy(ORIGINAL, model.copyLedger());
          default -> {
            model.eraseKey(key);
            if (firstErasureMillis[key] == 0) {
              firstErasureMillis[key] = model.version;
            }
          }
        }
      }
      if (random.nextBoolean()) {
        ledger.addCurrentCopy(ORIGINAL, model.copyLedger());
      } else {
        ledger.addCurrentCopy(OTHER, createLedger(0));
      }

      outcomes.add(ledger.hasAllErasures());
      for (int key = 0; key < KEY_COUNT; key++) {
        long erasureMillis = firstErasureMillis[key];
        if (erasureMillis == 0
            || ledger.hasAllErasures()
            || erasureMillis <= ledger.getEndMillis()) {
          assertThat(isOmitted(ledger, key))
              .as("key %d of seed %d is omitted", key, seed)
              .isEqualTo(erasureMillis != 0);
        }
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }

  @Test
  void ordersAnotherClustersErasuresByTime() {
    RestoreLedger ledger = startRestore(ORIGINAL, new Ledger(10, 0, 1_000, List.of()));

    ledger.addCurrentCopy(
        OTHER, createLedger(0, createEntry(1, 11, 999), createEntry(2, 9, 1_001)));

    assertThat(List.of(isOmitted(ledger, 1), isOmitted(ledger, 2))).containsExactly(false, true);
  }

  @Test
  void ordersByTimeIfAnEarlierCommandLeftOutTheLedger() {
    Ledger current = createLedger(0, createEntry(1, 5, 999), createEntry(2, 6, 1_001));
    RestoreLedger ofVersion4 = startRestore(ORIGINAL, null);
    RestoreLedger ofVersion3 = startRestore(createCatalog(1, 3), null);

    ofVersion4.addCurrentCopy(ORIGINAL, current);
    ofVersion3.addCurrentCopy(ORIGINAL, current);

    assertThat(List.of(isOmitted(ofVersion4, 1), isOmitted(ofVersion4, 2)))
        .containsExactly(false, true);
    assertThat(isOmitted(ofVersion3, 1)).isTrue();
    assertThat(ofVersion3.isErasureInDoubt()).isTrue();
  }

  @Test
  void tokenIsInDoubtOnceItsRevocationMayBeEvicted() {
    RevokedTokens earlier = createRevocations(0, 1, 0);

    assertThat(mayBeRevoked(earlier, createRevocations(0, 999, TENANT.id()))).isFalse();
    assertThat(mayBeRevoked(earlier, createRevocations(0, 1_000, TENANT.id()))).isFalse();
    assertThat(mayBeRevoked(earlier, createRevocations(1, 1_001, TENANT.id()))).isTrue();
    assertThat(mayBeRevoked(earlier, createRevocations(0, 1, TENANT.id() + 1)))
        .as("only a later namesake's removal is remembered")
        .isTrue();
    assertThat(mayBeRevoked(earlier)).as("the tenant's entry is evicted").isTrue();
  }

  @Test
  void clusterWideTokenThatTheCatalogLacksIsRevokedUnlessItHadALoss() {
    for (int lossIdFloor : List.of(0, 7)) {
      RestoreLedger ledger = startRestore(ORIGINAL, createLedger(0));

      ledger.addCurrentCopy(ORIGINAL, createLedger(lossIdFloor));

      assertThat(ledger.isRevoked(CLUSTER_TOKEN)).isEqualTo(lossIdFloor == 0);
      assertThat(ledger.mayBeRevoked(CLUSTER_TOKEN)).isTrue();
    }
  }

  private static boolean mayBeRevoked(RevokedTokens earlier, RevokedTokens... current) {
    RestoreLedger ledger = startRestore(ORIGINAL, createLedger(0, earlier));
    ledger.addCurrentCopy(ORIGINAL, createLedger(0, current));
    return ledger.mayBeRevoked(TOKEN);
  }

  private static RevokedTokens createRevocations(int firstId, int endId, int removedTenantId) {
    List<String> ids = IntStream.range(firstId, endId).mapToObj(Integer::toString).toList();
    return new RevokedTokens(RevokedTokens.computeScope("acme"), ids.reversed(), removedTenantId);
  }

  private static boolean isOmitted(RestoreLedger ledger, int key) {
    var item = new SavedInstance(STREAM_ID, 2, encodeKey(key), 1, 1, Bytes.EMPTY, Bytes.EMPTY);
    return ledger.applyErasures(item) == null;
  }

  private static ErasedKey createEntry(int key, long version, long timeMillis) {
    KeyDigest digest = KeyDigest.compute(ORIGINAL.partitioner(), STREAM_ID, encodeKey(key));
    return new ErasedKey(
        TENANT_HASH, digest, version, timeMillis, 0, new Ledger.StreamDigest(0, 0), 0, 0);
  }

  private static byte[] encodeKey(int key) {
    return Integer.toString(key).getBytes(UTF_8);
  }

  private static Ledger createLedger(int lossIdFloor, Ledger.Entry... entries) {
    return new Ledger(1, lossIdFloor, 1, List.of(entries));
  }

  /** Returns the ledger for a backup that was created at 1,000 ms. */
  private static RestoreLedger startRestore(CatalogBackup catalog, @Nullable Ledger ownLedger) {
    return new RestoreLedger(
        new Manifest(1_000, catalog, List.of(), List.of(), 0, 0, 0, 0, ownLedger, List.of()),
        List.of(TENANT));
  }

  private static CatalogBackup createCatalog(long hashKey, int clusterVersion) {
    return new CatalogBackup(
        new Partitioner(hashKey, 0, 1),
        Quotas.DEFAULT,
        List.of(TENANT),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        clusterVersion,
        List.of(),
        null);
  }
}
