package dev.pawl.engine.history;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.function.Predicate;

/**
 * The part of a partition's history that a rebuild or a backtest reads.
 *
 * @param sinceMillis the lowest time of an entry, or 0 if each instance has its own start
 */
record HistoryScope(int partitionId, int tenantId, int streamId, int moduleId, long sinceMillis) {
  HistoryScope(int partitionId, ActiveStream stream, int moduleId, long sinceMillis) {
    this(partitionId, stream.tenant().getId(), stream.id(), moduleId, sinceMillis);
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

  boolean hasStartTime() {
    return sinceMillis != 0;
  }

  HistoryParser createParser(Predicate<String> keyFilter) {
    return new HistoryParser(streamId, moduleId, keyFilter);
  }

  Failure describeDamage(String damage) {
    return Failure.of(
        ErrorCode.HISTORY_DAMAGED,
        "the history on the leader of partition %d is damaged: %s".formatted(partitionId, damage));
  }
}
