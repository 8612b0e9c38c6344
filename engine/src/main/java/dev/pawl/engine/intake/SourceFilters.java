package dev.pawl.engine.intake;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.engine.state.sources.SourceGaps;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.SourceFilter;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.values.SequenceGap;
import dev.pawl.protocol.values.SliceMap;
import java.util.ArrayList;
import java.util.List;

/** Finds the {@link SourceFilter}s of named sources in restored streams. */
record SourceFilters(ProducerSequences marks, SourceGaps gaps, StreamDirectory directory) {
  /** Returns whether the backup of a restored stream had applied this message. */
  boolean isFiltered(MessageCursor message) {
    int streamId = message.getStreamId();
    long keyHash =
        getPartitioner()
            .computeKeyHash(
                streamId, message.getArray(), message.getKeyOffset(), message.getKeyLength());
    for (int partitionCount : listEarlierPartitionCounts(streamId)) {
      int partition = SliceMap.computeRange(partitionCount, keyHash) + 1;
      long filterId = Sources.getFilterId(message.getSourceId(), partitionCount, partition);
      int slot = marks.find(streamId, filterId);
      if (slot != ProducerSequences.NO_SLOT
          && message.getSequence() <= marks.getSequence(slot)
          && !SequenceGap.isInAny(gaps.listGaps(streamId, filterId), message.getSequence())) {
        return true;
      }
    }
    return false;
  }

  List<SourceFilter> listFilters(int streamId, long sourceId) {
    List<SourceFilter> filters = new ArrayList<>();
    for (int partitionCount : listEarlierPartitionCounts(streamId)) {
      for (int partition = 1; partition <= partitionCount; partition++) {
        long filterId = Sources.getFilterId(sourceId, partitionCount, partition);
        int slot = marks.find(streamId, filterId);
        if (slot != ProducerSequences.NO_SLOT) {
          filters.add(
              new SourceFilter(
                  partitionCount,
                  partition,
                  marks.getSequence(slot),
                  marks.getChecksum(slot),
                  gaps.listGaps(streamId, filterId)));
        }
      }
    }
    return filters;
  }

  private List<Integer> listEarlierPartitionCounts(int streamId) {
    StreamOrigin origin = getPartitioner().findOrigin(streamId);
    return origin == null ? List.of() : origin.earlierPartitionCounts();
  }

  private Partitioner getPartitioner() {
    return directory.getDefinitions().getPartitioner();
  }
}
