package dev.pawl.control.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest.LedgerPage;
import dev.pawl.protocol.CatalogRequest.RecordErasure;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.Ledger.ErasedKey;
import dev.pawl.protocol.Ledger.Eviction;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ConnectorBinding;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LedgerCommandsTest {
  private Catalog catalog = Catalog.EMPTY;

  @BeforeEach
  void setClusterVersion() {
    commit(it -> it.put(new ClusterRow(1, new Partitioner(1, 2, 1), 1, 0, 4)));
  }

  @Test
  void onlyAnotherErasureRenewsAKeysEntry() {
    int streamId = createStream("acme");
    recordErasure(streamId, "bus", 1);
    List<Ledger.Entry> first = readEntries();

    recordErasure(streamId, "bus", 1);
    assertThat(readEntries()).isEqualTo(first);

    recordErasure(streamId, "bus", 2);
    assertThat(listKeys("acme"))
        .map(ErasedKey::catalogVersion)
        .containsExactly(catalog.getVersion());
  }

  @Test
  void fullLedgerEvictsTheOldestKeysOfTheLargestTenantAndShowsThat() {
    recordErasure(createStream("small"), "bus", 1);
    int streamId = createStream("large");

    for (int index = 0; index < LedgerCommands.MAX_ROW_COUNT + 2_000; index++) {
      recordErasure(streamId, "bus-" + index, 1);
    }

    assertThat(readEntries())
        .hasSameSizeAs(catalog.getLedgerRows())
        .hasSizeLessThanOrEqualTo(LedgerCommands.MAX_ROW_COUNT);
    assertThat(listKeys("small")).hasSize(1);
    int bucket = Eviction.getBucket(ConnectorBinding.hashName("large"));
    assertThat(readEntries())
        .filteredOn(Eviction.class::isInstance)
        .containsExactly(new Eviction(bucket, catalog.getVersion() - listKeys("large").size(), 0));
  }

  private List<ErasedKey> listKeys(String tenant) {
    long tenantHash = ConnectorBinding.hashName(tenant);
    return readEntries().stream()
        .filter(entry -> entry instanceof ErasedKey key && key.tenantHash() == tenantHash)
        .map(ErasedKey.class::cast)
        .toList();
  }

  private List<Ledger.Entry> readEntries() {
    List<Ledger.Entry> entries = new ArrayList<>();
    String pageToken = "";
    do {
      LedgerPage page = new LedgerCommands(new Transaction(catalog)).readLedger(pageToken, 0);
      entries.addAll(page.part().entries());
      pageToken = page.nextPageToken();
    } while (!pageToken.isEmpty());
    return entries;
  }

  private void recordErasure(int streamId, String key, long nonce) {
    var request = new RecordErasure(streamId, key.getBytes(UTF_8), nonce, /* order= */ 0);
    commit(it -> new LedgerCommands(it).recordErasure(request, 0));
  }

  private int createStream(String tenant) {
    commit(
        it -> {
          int tenantId = new TenantCommands(it, Principal.OPERATOR).createTenant(tenant).id();
          it.put(
              new StreamRow(
                  new StreamDefinition(
                      it.allocateStreamId(), tenantId, tenant, "s", false, List.of(), List.of())));
        });
    return catalog.getLastStreamId();
  }

  private void commit(Consumer<Transaction> change) {
    Transaction transaction = new Transaction(catalog);
    change.accept(transaction);
    catalog = catalog.apply(transaction.finish());
  }
}
