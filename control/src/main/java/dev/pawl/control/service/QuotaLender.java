package dev.pawl.control.service;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.revisions.PartitionPoller;
import dev.pawl.control.revisions.RevisionBarrier;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.PartitionRequest.ExchangeQuotaUse;
import dev.pawl.protocol.PartitionRequest.QuotaKey;
import dev.pawl.protocol.PartitionRequest.QuotaReport;
import dev.pawl.protocol.PartitionRequest.QuotaUse;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sums the use of the quotas that some partition asks to borrow from, and tells all partitions the
 * sums in the next round, during one term of the catalog's leader. None of this is stored.
 */
final class QuotaLender {
  private static final long MIN_INTERVAL_MILLIS = 500;
  private static final long MAX_INTERVAL_MILLIS = 2_000;
  private static final long URGENT_INTERVAL_MILLIS = 50;
  private static final long HEDGE_INTERVAL_MILLIS = 250;

  private final CatalogWriter writer;
  private final Timers timers;
  private final PartitionPoller poller;
  private final Set<QuotaKey> requestedKeys = new LinkedHashSet<>();
  private final Map<QuotaKey, QuotaUse> totalsByKey = new LinkedHashMap<>();
  private long round;
  private boolean isUrgent;

  /** {@code firstRound} must be far from the rounds of other terms. */
  QuotaLender(CatalogWriter writer, Timers timers, PartitionPoller poller, long firstRound) {
    this.writer = writer;
    this.timers = timers;
    this.poller = poller;
    round = firstRound;
  }

  void scheduleRound() {
    // A round is a call to each partition, so a large cluster has fewer rounds.
    int partitionCount = writer.getCatalog().getAssignments().size();
    long intervalMillis = Math.clamp(partitionCount, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
    timers.schedule(isUrgent ? URGENT_INTERVAL_MILLIS : intervalMillis, this::startRound);
  }

  private void startRound() {
    isUrgent = false;
    if (!writer.isOpen()) {
      return;
    } else if (!writer.getCatalog().hasStreams()) {
      scheduleRound();
      return;
    }
    List<QuotaKey> keys = requestedKeys.stream().limit(ExchangeQuotaUse.MAX_KEY_COUNT).toList();
    keys.forEach(requestedKeys::remove);
    ExchangeQuotaUse request =
        new ExchangeQuotaUse(round++, List.copyOf(totalsByKey.values()), keys);
    totalsByKey.clear();
    poller.poll(
        writer.getCatalog().getPartitions(),
        request,
        HEDGE_INTERVAL_MILLIS,
        RevisionBarrier.TIMEOUT_MILLIS,
        (_, report) -> onReport(report),
        this::finishRound);
  }

  private void onReport(QuotaReport report) {
    report.uses().forEach(use -> totalsByKey.merge(use.key(), use, QuotaUse::add));
    requestedKeys.addAll(report.requestedKeys());
    isUrgent |= report.isUrgent();
  }

  /**
   * A silent partition may have used any part of its tenants' quotas, so they borrow nothing more.
   */
  private void finishRound(Set<Integer> silentPartitions) {
    totalsByKey
        .keySet()
        .removeIf(
            key ->
                silentPartitions.stream()
                    .anyMatch(writer.getCatalog().getTenantPartitions(key.tenantId())::get));
    scheduleRound();
  }
}
