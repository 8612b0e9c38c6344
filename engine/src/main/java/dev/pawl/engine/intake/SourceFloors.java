package dev.pawl.engine.intake;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.engine.state.sources.SourceGaps;
import dev.pawl.protocol.SourceFilter;
import dev.pawl.protocol.Sources;
import java.util.List;

/**
 * A named source's <em>floor</em> is the end of the last gap that {@link SourceGaps} has forgotten.
 * A lower sequence may have been skipped, so it is no certain duplicate. A floor is stored, saved
 * and restored as a filter's mark is.
 */
public record SourceFloors(PartitionState state, LeaderLog log, StreamDirectory directory) {
  /** Notes that a source skips from its mark to {@code nextSequence}, in the open entry. */
  public void appendGap(ActiveStream stream, long sourceId, long nextSequence) {
    log.appendSourceGap(stream, sourceId, nextSequence);
    for (SourceGaps.Floor floor : state.getSourceGaps().listLastFloors()) {
      ActiveStream owner = directory.find(floor.streamId());
      if (owner != null && floor.sequence() > getOwnFloor(owner.id(), floor.sourceId())) {
        long floorId = Sources.getFloorId(floor.sourceId());
        log.appendMark(owner, floorId, floor.sequence(), 0);
        log.appendToOpenEntry(
            RecordType.OPEN_SOURCE,
            owner.tenant().getId(),
            owner.id(),
            floorId,
            ProducerSequences.FILTER_EPOCH);
      }
    }
  }

  /** Returns the highest floor of a source and its {@code filters}, or 0. */
  long getFloor(int streamId, long sourceId, List<SourceFilter> filters) {
    return filters.stream()
        .mapToLong(it -> Sources.getFilterId(sourceId, it.partitionCount(), it.partition()))
        .map(filterId -> getOwnFloor(streamId, filterId))
        .reduce(getOwnFloor(streamId, sourceId), Math::max);
  }

  private long getOwnFloor(int streamId, long sourceId) {
    int slot = state.getMarks().find(streamId, Sources.getFloorId(sourceId));
    return slot == ProducerSequences.NO_SLOT ? 0 : state.getMarks().getSequence(slot);
  }
}
