package dev.pawl.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.Failure;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the keys of a batch from the history, and starts a {@link Rewind} from each instance. */
final class RewindLoader {
  private static final int KEYS_PER_STEP = 64;
  private static final int FUEL_PER_KEY = 500;

  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final Scheduler scheduler;
  private final HistoryScope scope;
  private final Rewind.WriteRule writeRule;
  private final int maxBytes;
  private final List<Rewind> rewinds = new ArrayList<>();
  private @Nullable KeySearch search;
  private @Nullable Failure gap;
  private List<String> keys = List.of();
  private boolean isReading;
  private boolean hasOmittedKeys;
  private long sizeBytes;

  /** The rewinds take about {@code maxBytes}. */
  RewindLoader(
      HistoryServices services, HistoryScope scope, Rewind.WriteRule writeRule, int maxBytes) {
    replica = services.replica();
    state = services.state();
    log = services.log();
    waiting = services.waiting();
    scheduler = services.scheduler();
    this.scope = scope;
    this.writeRule = writeRule;
    this.maxBytes = maxBytes;
  }

  RewindLoader selectKey(String key) {
    keys = List.of(key);
    return this;
  }

  /** Selects the keys above {@code lastKey} that have had a callback up to {@code lastIndex}. */
  RewindLoader selectKeysAfter(@Nullable String lastKey, long lastIndex) {
    search = new KeySearch(scope, lastIndex, lastKey, maxBytes);
    if (writeRule == Rewind.WriteRule.UNDO) {
      search.refuseReplacedModules(scope);
    }
    return this;
  }

  /** Takes a step. Throws if the history cannot tell all keys, since none may be left out. */
  Task.Progress runStep(Tenant tenant, ActiveModule module) {
    if (gap != null) {
      throw gap.toException();
    } else if (search != null) {
      continueSearch(search);
      return Task.Progress.BLOCKED;
    }
    List<String> nextKeys =
        keys.subList(rewinds.size(), Math.min(keys.size(), rewinds.size() + KEYS_PER_STEP));
    for (String key : nextKeys) {
      byte[] stored = findInstance(key);
      if (stored == null) {
        nextKeys.forEach(this::findInstance);
        return Task.Progress.BLOCKED;
      } else if (sizeBytes >= maxBytes) {
        hasOmittedKeys = true;
        return Task.Progress.DONE;
      }
      log.propose();
      Rewind rewind =
          new Rewind(
              key,
              stored,
              replica.getAppliedIndex(),
              scope.sinceMillis(),
              module.getDefinition(),
              writeRule);
      rewinds.add(rewind);
      sizeBytes += rewind.getSizeBytes();
      scheduler.chargeFuel(tenant, FUEL_PER_KEY + stored.length / Long.BYTES);
    }
    return rewinds.size() == keys.size() ? Task.Progress.DONE : Task.Progress.YIELDED;
  }

  private byte @Nullable [] findInstance(String key) {
    return state.getInstances().find(scope.moduleId(), Slice.of(key.getBytes(UTF_8)));
  }

  private void continueSearch(KeySearch current) {
    if (isReading) {
      return;
    }
    isReading = true;
    current.readMore(
        replica,
        hasEnded -> {
          isReading = false;
          if (hasEnded) {
            gap = current.findFailure();
            keys = current.listKeys();
            hasOmittedKeys = current.hasOmittedKeys();
            search = null;
          }
          waiting.wakeBlockedQueues();
        });
  }

  /** Returns them in key order. */
  List<Rewind> getRewinds() {
    return rewinds;
  }

  /** Returns whether higher keys were left to the next batch. */
  boolean hasOmittedKeys() {
    return hasOmittedKeys;
  }
}
