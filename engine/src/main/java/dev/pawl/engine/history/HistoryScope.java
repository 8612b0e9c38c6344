package dev.pawl.engine.history;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import java.time.Instant;
import java.util.function.Predicate;

/**
 * The part of a partition's history that a rebuild or a backtest reads.
 *
 * @param sinceMillis the lowest time of an entry, or 0 if each instance has its own start
 */
record HistoryScope(int partitionId, StreamDefinition stream, int moduleId, long sinceMillis) {
  HistoryScope(int partitionId, ActiveStream stream, int moduleId, long sinceMillis) {
    this(partitionId, stream.definition(), moduleId, sinceMillis);
  }

  int tenantId() {
    return stream.tenantId();
  }

  int streamId() {
    return stream.id();
  }

  /** Throws unless a request may have {@code sinceMillis} as its start time. */
  static void checkStartTime(long sinceMillis, StreamDirectory directory) {
    if (sinceMillis <= 0) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the start time must be after 1970-01-01T00:00:00Z");
    } else if (!directory.getDefinitions().isEnabled(ClusterFeature.REPLACED_STATES)) {
      throw BacktestModule.createUnsupportedError();
    }
  }

  /** Throws if a restore hides which keys of {@code stream} had a callback since that time. */
  static void checkRestoreTime(long sinceMillis, ActiveStream stream, StreamDirectory directory) {
    long restoreMillis = directory.getRestoreMillis(stream.definition());
    if (sinceMillis < restoreMillis) {
      throw new PawlException(
          ErrorCode.HISTORY_EXPIRED,
          "stream %s was restored from a backup, which has no history, so its history starts at %s, after the requested %s"
              .formatted(
                  stream.definition().name(),
                  Instant.ofEpochMilli(restoreMillis),
                  Instant.ofEpochMilli(sinceMillis)));
    }
  }

  ModuleDefinition getModule() {
    return stream.modules().stream().filter(it -> it.id() == moduleId).findFirst().orElseThrow();
  }

  /**
   * Returns whether a callback of that id and version may have run under this module's name, before
   * a reset or a removal. The log has no names, so it may be another removed module's.
   */
  boolean mayBeReplacedModule(int otherId, int version) {
    if (otherId >= moduleId || stream.modules().stream().anyMatch(it -> it.id() == otherId)) {
      return false;
    }
    // A reset continues the version numbers.
    int firstNumber = getModule().versions().getFirst().number();
    return firstNumber == 1 || version < firstNumber || otherId < getModule().firstId();
  }

  boolean hasStartTime() {
    return sinceMillis != 0;
  }

  HistoryParser createParser(Predicate<String> keyFilter) {
    return new HistoryParser(streamId(), moduleId, keyFilter);
  }

  Failure describeDamage(String damage) {
    return Failure.of(
        ErrorCode.HISTORY_DAMAGED,
        "the history on the leader of partition %d is damaged: %s".formatted(partitionId, damage));
  }
}
