package dev.pawl.engine.history;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.history.copies.ResolvedTraps;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.ErasureFilter;
import dev.pawl.engine.state.Retained;
import dev.pawl.engine.state.RetainedBodies.DeadLetterBody;
import dev.pawl.engine.state.RetainedLog;
import dev.pawl.sandbox.api.Callback;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the dead letters whose inputs the copies of a {@link RebuildBatch} have resolved. No index
 * has their keys, so it reads the module's dead letters once, and then follows their changes.
 */
final class DeadLetterSearch {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGE_COUNT = 1_024;
  private static final int FUEL_PER_DEAD_LETTER = 500;

  /** A {@link Match}, its index entry and its sequence. */
  private static final int MATCH_BYTES = 88;

  private record Match(Retained entry, long inputHash) {}

  private record ReadPage(
      List<Retained> entries,
      Supplier<List<DeadLetterBody>> bodies,
      ErasureFilter filter,
      long listedCount,
      long throughSequence) {}

  private final HistoryServices services;
  private final RetainedLog retained;
  private final int streamId;
  private final Function<String, @Nullable RebuiltInstance> copyFinder;
  private final Map<String, List<Match>> matchesByKey = new HashMap<>();

  /** Those of the matches, and of the page that is being read, that have not been removed. */
  private final LongHashSet existingSequences = new LongHashSet();

  private long cursor;
  private boolean isReading;
  private @Nullable ReadPage readPage;

  DeadLetterSearch(
      HistoryServices services,
      int streamId,
      Function<String, @Nullable RebuiltInstance> copyFinder) {
    this.services = services;
    this.streamId = streamId;
    this.copyFinder = copyFinder;
    retained = services.state().getRetained();
  }

  /**
   * Reads a page. Returns {@code DONE} once it has seen the newest dead letter. The copies must
   * reflect every record of the leader.
   */
  Task.Progress runStep(Tenant tenant, ActiveModule module) {
    if (!isReading && cursor < retained.getLastSequence()) {
      isReading = true;
      retained.listDeadLetters(
          streamId, cursor, PAGE_COUNT, listed -> readBodies(listed, module.getId()));
    }
    if (readPage != null) {
      addMatches(readPage, module);
      services.scheduler().chargeFuel(tenant, FUEL_PER_DEAD_LETTER * readPage.listedCount());
      cursor = readPage.throughSequence();
      readPage = null;
      isReading = false;
    }
    return isReading
        ? Task.Progress.BLOCKED
        : cursor < retained.getLastSequence() ? Task.Progress.YIELDED : Task.Progress.DONE;
  }

  private void readBodies(RetainedLog.Page listed, int moduleId) {
    RetainedLog.Page page = listed.select(cursor, PAGE_BYTES);
    List<Retained> entries =
        page.entries().stream()
            .filter(it -> it.moduleId == moduleId || it.moduleId == Retained.UNKNOWN_MODULE_ID)
            .toList();
    entries.forEach(entry -> existingSequences.add(entry.getSequence()));
    ErasureFilter filter = services.state().getErasures().getFilter();
    retained.readDeadLetters(
        entries,
        bodies -> {
          readPage =
              new ReadPage(entries, bodies, filter, page.entries().size(), page.throughSequence());
          services.waiting().wakeBlockedQueues();
        });
  }

  private void addMatches(ReadPage page, ActiveModule module) {
    List<DeadLetterBody> bodies = page.bodies().get();
    for (int index = 0; index < bodies.size(); index++) {
      Retained entry = page.entries().get(index);
      DeadLetterBody body = bodies.get(index);
      boolean isCandidate =
          body.module().equals(module.getName()) && !page.filter().isErased(entry, body.key());
      if (!isCandidate || !tryAddMatch(entry, body)) {
        existingSequences.remove(entry.getSequence());
      }
    }
  }

  private boolean tryAddMatch(Retained entry, DeadLetterBody body) {
    RebuiltInstance copy = copyFinder.apply(body.key());
    if (copy == null || body.callback() == Callback.UPGRADE) {
      return false;
    }
    long hash = ResolvedTraps.computeHash(body.callback(), body.argument(), Slice.of(body.input()));
    if (!copy.hasResolvedTrap(hash, body.timeMillis())) {
      return false;
    }
    List<Match> matches = matchesByKey.computeIfAbsent(body.key(), _ -> new ArrayList<>());
    return matches.size() <= ResolvedTraps.MAX_COUNT
        && matches.add(new Match(entry.withoutBody(), hash));
  }

  /** Returns whether the search has omitted dead letters of {@code key}. */
  boolean hasTooManyMatches(String key) {
    return matchesByKey.getOrDefault(key, List.of()).size() > ResolvedTraps.MAX_COUNT;
  }

  void onDeadLetterRemoved(long sequence) {
    existingSequences.remove(sequence);
  }

  /** Returns a dead letter for each of the copy's resolved traps that has one, and ends those. */
  List<Retained> takeDeadLetters(RebuiltInstance copy) {
    List<Retained> entries = new ArrayList<>();
    for (Match match : matchesByKey.getOrDefault(copy.getKey(), List.of())) {
      if (existingSequences.contains(match.entry().getSequence())
          && copy.getResolvedTraps().remove(match.inputHash())) {
        entries.add(match.entry());
      }
    }
    return entries;
  }

  void removeKey(String key) {
    List<Match> matches = matchesByKey.remove(key);
    if (matches != null) {
      matches.forEach(match -> existingSequences.remove(match.entry().getSequence()));
    }
  }

  long getSizeBytes() {
    return (long) MATCH_BYTES * existingSequences.size();
  }
}
