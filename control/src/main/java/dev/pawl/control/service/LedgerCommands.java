package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.LedgerRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest.LedgerPage;
import dev.pawl.protocol.CatalogRequest.RecordErasure;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.Ledger.ErasedKey;
import dev.pawl.protocol.Ledger.Eviction;
import dev.pawl.protocol.Ledger.KeyDigest;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The requests that add erased keys to the {@link Ledger}, and that read it. */
final class LedgerCommands {
  /** Bounds the rows at about 8 MB of memory. */
  static final int MAX_ROW_COUNT = 32_768;

  /** An eviction sorts all rows, so it frees many. */
  private static final int EVICTED_KEY_COUNT = 1_024;

  private static final int FULL_PAGE_BYTES = 256 << 10;

  /** {@code rank} is the number of its tenant's later erasures. */
  private record RankedKey(ErasedKey key, int rank) {}

  private final Transaction transaction;
  private final Catalog catalog;

  LedgerCommands(Transaction transaction) {
    this.transaction = transaction;
    catalog = transaction.getCatalog();
  }

  Done recordErasure(RecordErasure request, long nowMillis) {
    StreamDefinition stream =
        Checks.getStream(catalog, Principal.OPERATOR, request.streamId()).definition();
    ErasedKey erased =
        new ErasedKey(
            ConnectorBinding.hashName(stream.tenant()),
            KeyDigest.compute(catalog.getPartitioner(), stream.id(), request.key()),
            transaction.getVersion(),
            nowMillis,
            request.nonce(),
            Ledger.StreamDigest.compute(catalog.getPartitioner(), stream),
            request.order(),
            catalog.isEnabled(ClusterFeature.ERASURE_POSITIONS) ? stream.id() : 0);
    // A late repeat, of this erasure or of an earlier one, must not erase what later backups have
    // of the key's later messages.
    boolean isRepeat =
        catalog.findLedgerEntry(erased.getKey()) instanceof ErasedKey earlier
            && (earlier.nonce() == request.nonce()
                || (request.order() > 0
                    && request.order() < earlier.order()
                    && isOfSamePartition(earlier, stream)));
    if (!isRepeat && catalog.isEnabled(ClusterFeature.RESTORE_LEDGER)) {
      transaction.put(new LedgerRow(erased));
      while (transaction.getCatalog().getLedgerRows().size() > MAX_ROW_COUNT) {
        evictKeys();
      }
    }
    return new Done();
  }

  /** A key keeps its digest in a restore, but not its stream's id, and maybe not its partition. */
  private static boolean isOfSamePartition(ErasedKey earlier, StreamDefinition stream) {
    return earlier.streamId() == 0 ? !stream.isRestored() : earlier.streamId() == stream.id();
  }

  /** Evicts the oldest keys of the tenants that have the most, so none displaces a smaller one. */
  private void evictKeys() {
    Map<Long, Integer> countsByTenantHash = new HashMap<>();
    List<RankedKey> ranked = new ArrayList<>();
    transaction.getCatalog().getLedgerRows().stream()
        .flatMap(row -> row.entry() instanceof ErasedKey key ? Stream.of(key) : Stream.empty())
        .sorted(Comparator.comparingLong(ErasedKey::catalogVersion).reversed())
        .forEachOrdered(
            key -> {
              int rank = countsByTenantHash.getOrDefault(key.tenantHash(), 0);
              countsByTenantHash.put(key.tenantHash(), rank + 1);
              ranked.add(new RankedKey(key, rank));
            });
    ranked.sort(Comparator.comparingInt(RankedKey::rank));
    ranked.reversed().stream().limit(EVICTED_KEY_COUNT).forEach(it -> evictKey(it.key()));
  }

  private void evictKey(ErasedKey key) {
    transaction.delete(new LedgerRow(key));
    Eviction eviction =
        new Eviction(Eviction.getBucket(key.tenantHash()), key.catalogVersion(), key.timeMillis());
    if (!(transaction.getCatalog().findLedgerEntry(eviction.getKey()) instanceof Eviction other
        && other.catalogVersion() > eviction.catalogVersion())) {
      transaction.put(new LedgerRow(eviction));
    }
  }

  LedgerPage readLedger(String pageToken, long nowMillis) {
    Iterator<Ledger.Entry> remaining =
        Stream.concat(
                catalog.getLedgerRows().stream()
                    .filter(row -> row.getKey().compareTo(pageToken) > 0)
                    .map(LedgerRow::entry),
                catalog.getRevocations().stream()
                    .filter(row -> row.getKey().compareTo(pageToken) > 0)
                    .map(Revocations::toLedgerEntry))
            .iterator();
    List<Ledger.Entry> entries = new ArrayList<>();
    for (int sizeBytes = 0; sizeBytes < FULL_PAGE_BYTES && remaining.hasNext(); ) {
      entries.add(remaining.next());
      sizeBytes += RecordCodec.encode(Ledger.Entry.class, entries.getLast()).length;
    }
    return new LedgerPage(
        new Ledger(catalog.getVersion(), catalog.getCounters().lossIdFloor(), nowMillis, entries),
        remaining.hasNext() ? entries.getLast().getKey() : "");
  }
}
