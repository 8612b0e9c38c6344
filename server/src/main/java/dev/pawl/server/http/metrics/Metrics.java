package dev.pawl.server.http.metrics;

import dev.pawl.control.status.ReplicaEventLog;
import dev.pawl.engine.metrics.Counter;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.engine.metrics.TenantMetrics;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.StageHistogram;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.time.DurationBuckets;
import dev.pawl.replication.ReplicaEvent;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.sandbox.tier.TierEvent;
import dev.pawl.sandbox.tier.TieredRuntime;
import dev.pawl.server.config.CertificateValidity;
import dev.pawl.server.config.Pools;
import dev.pawl.server.core.Node;
import dev.pawl.server.heap.Account;
import dev.pawl.storage.StorageMetrics;
import dev.pawl.storage.node.NodeStorage;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a node's metrics in Prometheus's text format. Thread-safe. */
public final class Metrics {
  /** The number of tenants with a series of their own, in each per-tenant metric. */
  private static final int MAX_TENANT_SERIES = 20;

  private static final double MICROS_PER_SECOND = 1e6;
  private static final double NANOS_PER_SECOND = 1e9;

  /** Powers of two, at each of which one of the {@link DurationBuckets} starts. */
  private static final List<Long> STAGE_BOUNDS_MICROS =
      IntStream.rangeClosed(8, 20).mapToObj(exponent -> 1L << exponent).toList();

  private final List<EngineMetrics> engines;
  private final Node node;
  private final ReplicaSampler sampler;
  private final NodeStorage storage;
  private final Pools pools;
  private final List<Account> accounts;
  private final @Nullable TieredRuntime nativeTier;
  private final @Nullable CertificateValidity certificate;
  private final ReplicaEventLog eventLog;
  private final Map<String, TenantRanking> rankingsByName = new ConcurrentHashMap<>();

  public Metrics(
      Node node,
      int loopCount,
      ReplicaSampler sampler,
      NodeStorage storage,
      Pools pools,
      Account heap,
      @Nullable TieredRuntime nativeTier,
      @Nullable CertificateValidity certificate) {
    this.certificate = certificate;
    engines =
        IntStream.range(0, loopCount)
            .boxed()
            .flatMap(index -> Stream.ofNullable(node.getLoop(index).findEngineMetrics()))
            .toList();
    this.node = node;
    this.sampler = sampler;
    this.storage = storage;
    this.pools = pools;
    this.nativeTier = nativeTier;
    Account nativeAccount =
        nativeTier == null
            ? null
            : Account.createLeaf(
                "native_tier", nativeTier.getCapacityBytes(), nativeTier::getUsedBytes);
    accounts = Stream.concat(heap.streamTree(), Stream.ofNullable(nativeAccount)).toList();
    eventLog = node.getEventLog();
  }

  public @Nullable String findCertificateProblem() {
    return certificate == null ? null : certificate.findProblem(Instant.now());
  }

  public String formatSample() {
    StringBuilder text = new StringBuilder();
    writeTenantCounter(
        text, "messages_applied", "Messages applied as a leader", TenantMetrics::applied);
    writeTenantCounter(
        text, "messages_duplicate", "Retries of applied messages", TenantMetrics::duplicates);
    writeTenantCounter(text, "messages_refused", "Messages refused", TenantMetrics::refusals);
    writeRefusalReasons(text);
    writeTenantCounter(
        text,
        "messages_retried",
        "Attempts that were neither applied nor refused",
        TenantMetrics::retries);
    writeTenantCounter(text, "traps", "Callbacks that trapped", TenantMetrics::traps);
    writeTenantCounter(text, "fuel", "Fuel that callbacks used", TenantMetrics::fuel);
    RolloutSeries.write(text, engines, node.findDefinitions());
    for (TierEvent event : TierEvent.values()) {
      String name = "native_tier_" + event.name().toLowerCase(Locale.ROOT) + "_total";
      writeMetric(
          text, name, event.getDescription(), nativeTier == null ? 0 : nativeTier.getCount(event));
    }
    writeMetric(
        text,
        "request_errors_total",
        "Requests that failed with an unexpected exception",
        node.getRequestErrors().getUnexpectedCount());
    writeAckLatency(text);
    writeStages(text);
    writeMetric(
        text,
        "instance_memory_bytes",
        "Memory of cached instances",
        sumEngines(EngineMetrics::getInstanceMemoryBytes));
    writeMetric(
        text,
        "queued_bytes",
        "Messages that wait for execution",
        sumEngines(EngineMetrics::getQueuedBytes));
    writeReplicas(text, sampler.getStatuses());
    writeReplicaEvents(text);
    writeStorage(text, storage.getMetrics());
    var lastBackup = node.getCatalog().findLastBackup();
    if (lastBackup != null) {
      writeMetric(
          text,
          "backup_age_seconds",
          "Time since the cut of the last complete backup",
          Math.max(0, System.currentTimeMillis() - lastBackup.createdAtMillis()) / 1000.0);
    }
    if (certificate != null) {
      writeMetric(
          text,
          "tls_certificate_expiry_timestamp_seconds",
          "When tls-certificate expires",
          certificate.end().getEpochSecond());
    }
    writePools(text, "pool_capacity", "Size of a pool that tenants share", Pool::getCapacity);
    writePools(text, "pool_used", "What tenants hold of that pool", Pool::getUsedAmount);
    writeAccounts(
        text, "memory_capacity_bytes", "Budget of a part of the memory", Account::capacityBytes);
    writeAccounts(text, "memory_used_bytes", "What is charged to that part", Account::getUsedBytes);
    return text.toString();
  }

  private void writeRefusalReasons(StringBuilder text) {
    Map<ErrorCode, Long> countsByCode = new TreeMap<>(Map.of(ErrorCode.QUOTA_EXCEEDED, 0L));
    for (EngineMetrics engine : engines) {
      engine
          .getRefusalsByCode()
          .forEach((code, count) -> countsByCode.merge(code, count.get(), Long::sum));
    }
    writeHeader(text, "refusals_total", "counter", "Messages refused, by error code");
    countsByCode.forEach(
        (code, count) -> writeValue(text, "refusals_total{reason=\"" + code + "\"}", count));
  }

  private void writeAccounts(
      StringBuilder text, String name, String help, ToLongFunction<Account> selector) {
    writeHeader(text, name, "gauge", help);
    for (Account account : accounts) {
      writeValue(
          text, name + "{account=\"" + account.name() + "\"}", selector.applyAsLong(account));
    }
  }

  private void writePools(
      StringBuilder text, String name, String help, ToLongFunction<Pool> selector) {
    writeHeader(text, name, "gauge", help);
    for (Pool pool : pools.toList()) {
      writeValue(text, name + "{pool=\"" + pool.getName() + "\"}", selector.applyAsLong(pool));
    }
  }

  private void writeTenantCounter(
      StringBuilder text, String name, String help, Function<TenantMetrics, Counter> selector) {
    Map<Integer, Long> valuesByTenantId = new TreeMap<>();
    for (EngineMetrics engine : engines) {
      engine
          .getMetricsByTenantId()
          .forEach(
              (tenantId, tenant) ->
                  valuesByTenantId.merge(tenantId, selector.apply(tenant).get(), Long::sum));
    }
    writeMetric(
        text,
        name + "_total",
        help,
        valuesByTenantId.values().stream().mapToLong(Long::longValue).sum());
    String tenantName = "tenant_" + name + "_total";
    writeHeader(
        text,
        tenantName,
        "counter",
        help + ", for the " + MAX_TENANT_SERIES + " tenants with the largest recent increase");
    rankingsByName
        .computeIfAbsent(name, _ -> new TenantRanking())
        .selectBusiest(valuesByTenantId, MAX_TENANT_SERIES, System.nanoTime())
        .forEach(
            entry ->
                writeValue(
                    text, tenantName + "{tenant_id=\"" + entry.getKey() + "\"}", entry.getValue()));
  }

  private void writeAckLatency(StringBuilder text) {
    String name = "ack_latency_seconds";
    writeHeader(
        text,
        name,
        "histogram",
        "Time from a message's arrival on its loop to its acknowledgement");
    List<Long> boundsMicros = EngineMetrics.ACK_LATENCY_BOUNDS_MICROS;
    long[] counts =
        IntStream.rangeClosed(0, boundsMicros.size())
            .mapToLong(index -> sumEngines(engine -> engine.getAckLatencyCounts().get(index)))
            .toArray();
    writeHistogram(
        text, name, boundsMicros, counts, sumEngines(EngineMetrics::getAckLatencySumMicros));
  }

  private void writeStages(StringBuilder text) {
    for (StageHistogram histogram : node.getStageHistograms()) {
      long[] counts = new long[STAGE_BOUNDS_MICROS.size() + 1];
      int boundIndex = 0;
      for (int index = 0; index < DurationBuckets.COUNT; index++) {
        if (boundIndex < STAGE_BOUNDS_MICROS.size()
            && index == DurationBuckets.getIndex(STAGE_BOUNDS_MICROS.get(boundIndex))) {
          boundIndex++;
        }
        counts[boundIndex] += histogram.counts().get(index);
      }
      String name = "stage_" + histogram.stage() + "_seconds";
      writeHeader(text, name, "histogram", "Time of sampled batches in this stage");
      writeHistogram(text, name, STAGE_BOUNDS_MICROS, counts, histogram.sumMicros());
    }
  }

  /** The last of {@code counts} has no bound. */
  private static void writeHistogram(
      StringBuilder text, String name, List<Long> boundsMicros, long[] counts, long sumMicros) {
    long cumulativeCount = 0;
    for (int index = 0; index < counts.length; index++) {
      cumulativeCount += counts[index];
      String bound =
          index == boundsMicros.size()
              ? "+Inf"
              : Double.toString(boundsMicros.get(index) / MICROS_PER_SECOND);
      writeValue(text, name + "_bucket{le=\"" + bound + "\"}", cumulativeCount);
    }
    writeValue(text, name + "_sum", sumMicros / MICROS_PER_SECOND);
    writeValue(text, name + "_count", cumulativeCount);
  }

  /** Returns only the count of replicas without a leader, or null if there is none. */
  public @Nullable String formatLeaderlessSample() {
    StringBuilder text = new StringBuilder();
    return writeLeaderless(text, sampler.getStatuses()) > 0 ? text.toString() : null;
  }

  private static long writeLeaderless(StringBuilder text, List<ReplicaStatus> replicas) {
    long count = replicas.stream().filter(replica -> replica.leaderId() == 0).count();
    writeMetric(text, "replicas_leaderless", "Replicas that know no leader", count);
    return count;
  }

  private static void writeReplicas(StringBuilder text, List<ReplicaStatus> replicas) {
    List<ReplicaStatus.Follower> followers =
        replicas.stream().flatMap(replica -> replica.followers().stream()).toList();
    writeMetric(text, "replicas", "Replicas on this node, with the catalog's", replicas.size());
    writeMetric(
        text,
        "replicas_recovering",
        "Replicas that have not caught up",
        replicas.stream().filter(ReplicaStatus::isRecovering).count());
    writeMetric(
        text,
        "replicas_demoted",
        "Replicas that do not vote until they are promoted",
        replicas.stream().filter(ReplicaStatus::awaitsPromotion).count());
    writeLeaderless(text, replicas);
    writeMetric(
        text,
        "followers_unresponsive",
        "Silent followers of this node's leaders",
        followers.stream().filter(follower -> !follower.isResponsive()).count());
    writeMetric(
        text,
        "follower_max_lag_entries",
        "The largest lag behind one of this node's leaders",
        followers.stream().mapToLong(ReplicaStatus.Follower::lagEntryCount).max().orElse(0));
    writeMetric(
        text,
        "replica_max_apply_lag_seconds",
        "The longest time that one of this node's replicas would need to apply its log",
        replicas.stream().mapToLong(ReplicaStatus::applyLagMillis).max().orElse(0) / 1e3);
  }

  public boolean isVolumeFull() {
    return !storage.hasFreeSpace();
  }

  private void writeReplicaEvents(StringBuilder text) {
    String name = "replica_events_total";
    writeHeader(text, name, "counter", "Elections, handovers, demotions and recoveries");
    for (ReplicaEvent event : ReplicaEvent.values()) {
      String label = event.name().toLowerCase(Locale.ROOT);
      writeValue(text, name + "{event=\"" + label + "\"}", eventLog.getCount(event));
    }
  }

  private static void writeStorage(StringBuilder text, StorageMetrics sample) {
    writeMetric(text, "fsyncs_total", "Commits of the write-ahead log", sample.fsyncCount());
    writeMetric(
        text,
        "fsync_seconds_total",
        "Duration of those commits",
        sample.fsyncNanos() / NANOS_PER_SECOND);
    writeMetric(
        text,
        "fsync_pending_seconds",
        "Duration of the commit in progress",
        sample.pendingFsyncNanos() / NANOS_PER_SECOND);
    writeMetric(
        text,
        "wal_written_bytes_total",
        "Bytes written to the write-ahead log",
        sample.walWrittenBytes());
    writeMetric(text, "wal_size_bytes", "Size of the write-ahead log", sample.walSizeBytes());
    writeMetric(
        text,
        "store_written_bytes_total",
        "Bytes written by flushes and merges",
        sample.storeWrittenBytes());
    writeMetric(text, "store_size_bytes", "Size of the store", sample.storeSizeBytes());
    writeMetric(text, "disk_free_bytes", "Free space of the data directory", sample.freeBytes());
    writeMetric(
        text, "scrubbed_bytes_total", "Bytes read to find latent damage", sample.scrubbedBytes());
    writeMetric(
        text, "damaged_files_total", "Damaged files that were found", sample.damagedFileCount());
  }

  private long sumEngines(Function<EngineMetrics, Counter> selector) {
    return engines.stream().map(selector).mapToLong(Counter::get).sum();
  }

  /** By Prometheus's convention, the names of counters, and no others, end in {@code _total}. */
  static String getType(String name) {
    return name.endsWith("_total") ? "counter" : "gauge";
  }

  private static void writeMetric(StringBuilder text, String name, String help, Number value) {
    writeHeader(text, name, getType(name), help);
    writeValue(text, name, value);
  }

  static void writeHeader(StringBuilder text, String name, String type, String help) {
    text.append("# HELP pawl_%s %s.\n# TYPE pawl_%s %s\n".formatted(name, help, name, type));
  }

  static void writeValue(StringBuilder text, String series, Number value) {
    text.append("pawl_").append(series).append(' ').append(value).append('\n');
  }
}
