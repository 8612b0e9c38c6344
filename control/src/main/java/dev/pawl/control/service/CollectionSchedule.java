package dev.pawl.control.service;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.VersionRetention;
import dev.pawl.control.catalog.VersionRules;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.StreamDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the modules that the {@link VersionCollector} works on. Tenants take turns, and so do
 * each one's modules. It runs on the control loop, so it visits only the streams that have changed
 * or have old versions.
 */
final class CollectionSchedule {
  /** The collection of the versions of {@code module} before {@code firstKept}. */
  record Job(int tenantId, int streamId, ModuleDefinition module, int firstKept) {}

  private static final int MAX_RUNNING_COUNT = 4;
  private static final int MAX_RUNNING_COUNT_PER_TENANT = 2;
  private static final int MAX_REPLAYABLE_VERSION_COUNT = 100;

  private static final class ModuleProgress {
    /** That of the module's last job, or 0 if the job must be repeated. */
    int firstKept;

    long lastJobNumber;
  }

  private final ToLongBiFunction<Catalog, TenantRow> computeModuleBytes;
  private final List<Job> runningJobs = new ArrayList<>();
  private Map<Integer, ModuleProgress> progressByModuleId = new HashMap<>();
  private long jobCount;
  private @Nullable Catalog scannedCatalog;

  /** Has every stream with old versions, and those that have changed since the last visit. */
  private final Set<Integer> candidateStreamIds = new TreeSet<>();

  CollectionSchedule(ToLongBiFunction<Catalog, TenantRow> computeModuleBytes) {
    this.computeModuleBytes = computeModuleBytes;
  }

  /** Returns the jobs to start. The caller passes each to {@link #finishJob} when it has ended. */
  List<Job> startJobs(Catalog catalog, long nowMillis) {
    Map<Integer, Long> lastJobNumbersByTenantId = new HashMap<>();
    List<Job> dueJobs = listDueJobs(catalog, nowMillis, lastJobNumbersByTenantId);
    Comparator<Job> order =
        Comparator.<Job>comparingLong(
                job -> lastJobNumbersByTenantId.getOrDefault(job.tenantId(), 0L))
            .thenComparingLong(job -> getProgress(job).lastJobNumber);
    List<Job> startedJobs = new ArrayList<>();
    dueJobs.removeIf(this::mustWait);
    while (!dueJobs.isEmpty()) {
      Job job = Collections.min(dueJobs, order);
      getProgress(job).lastJobNumber = ++jobCount;
      lastJobNumbersByTenantId.put(job.tenantId(), jobCount);
      markCollected(job);
      runningJobs.add(job);
      startedJobs.add(job);
      dueJobs.removeIf(this::mustWait);
    }
    return startedJobs;
  }

  void finishJob(Job job) {
    runningJobs.remove(job);
  }

  /** Starts no further job for the same versions. */
  void markCollected(Job job) {
    getProgress(job).firstKept = job.firstKept();
  }

  void markUncollected(Job job) {
    getProgress(job).firstKept = 0;
  }

  private ModuleProgress getProgress(Job job) {
    return progressByModuleId.computeIfAbsent(job.module().id(), _ -> new ModuleProgress());
  }

  private boolean mustWait(Job job) {
    return runningJobs.size() == MAX_RUNNING_COUNT
        || runningJobs.stream().anyMatch(running -> running.module().id() == job.module().id())
        || runningJobs.stream().filter(running -> running.tenantId() == job.tenantId()).count()
            == MAX_RUNNING_COUNT_PER_TENANT;
  }

  /** Also fills {@code lastJobNumbersByTenantId}, and forgets the modules that no longer exist. */
  private List<Job> listDueJobs(
      Catalog catalog, long nowMillis, Map<Integer, Long> lastJobNumbersByTenantId) {
    Map<Integer, ModuleProgress> previous = progressByModuleId;
    progressByModuleId = new HashMap<>();
    Map<String, Boolean> isShortOfSpaceByTenant = new HashMap<>();
    List<Job> jobs = new ArrayList<>();
    for (StreamDefinition stream : listStreamsWithOldVersions(catalog)) {
      for (ModuleDefinition module : stream.modules()) {
        if (!hasOldVersions(module) || module.findRunningRollout() != null) {
          continue;
        }
        ModuleProgress progress = previous.getOrDefault(module.id(), new ModuleProgress());
        progressByModuleId.put(module.id(), progress);
        lastJobNumbersByTenantId.merge(stream.tenantId(), progress.lastJobNumber, Math::max);
        if (progress.firstKept == 0) {
          progress.firstKept = streamRunnable(module).findFirst().orElseThrow().number();
        }
        if (VersionRetention.getFirstKept(module, nowMillis, true) <= progress.firstKept) {
          continue;
        }
        boolean isShortOfSpace =
            streamRunnable(module).count() > MAX_REPLAYABLE_VERSION_COUNT
                || isShortOfSpaceByTenant.computeIfAbsent(
                    stream.tenant(), name -> isShortOfSpace(catalog, name));
        int firstKept = VersionRetention.getFirstKept(module, nowMillis, isShortOfSpace);
        if (firstKept > progress.firstKept) {
          jobs.add(new Job(stream.tenantId(), stream.id(), module, firstKept));
        }
      }
    }
    return jobs;
  }

  private List<StreamDefinition> listStreamsWithOldVersions(Catalog catalog) {
    for (StreamRow row : catalog.getStreamsChangedSince(scannedCatalog)) {
      candidateStreamIds.add(row.definition().id());
    }
    scannedCatalog = catalog;
    List<StreamDefinition> streams = new ArrayList<>();
    for (Iterator<Integer> ids = candidateStreamIds.iterator(); ids.hasNext(); ) {
      StreamDefinition stream = catalog.findStream(ids.next());
      if (stream != null
          && stream.modules().stream().anyMatch(CollectionSchedule::hasOldVersions)) {
        streams.add(stream);
      } else {
        ids.remove();
      }
    }
    return streams;
  }

  private static boolean hasOldVersions(ModuleDefinition module) {
    return module.versions().size() > VersionRules.RECENT_VERSION_COUNT;
  }

  private static Stream<Version> streamRunnable(ModuleDefinition module) {
    return module.versions().stream().filter(version -> !version.isExpired());
  }

  private boolean isShortOfSpace(Catalog catalog, String tenantName) {
    TenantRow tenant = requireNonNull(catalog.findTenant(tenantName));
    return computeModuleBytes.applyAsLong(catalog, tenant) > tenant.quotas().moduleBytes() / 4;
  }
}
