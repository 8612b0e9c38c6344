package dev.pawl.client;

import dev.pawl.client.internal.producer.NamedSourceState;
import dev.pawl.client.internal.producer.Sender;
import dev.pawl.protocol.PartitionRequest.OpenedMarks;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PartitionRequest.StreamMark;
import dev.pawl.protocol.Sources;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link NamedSource}s of one name in many streams, opened with one request to each partition.
 * A partition stores a mark only for the streams that have sent to it. Thread-safe.
 *
 * <p>So an earlier producer of the name is fenced only where it has a mark, and may still start one
 * elsewhere. This producer's sends to that partition then fail, until it opens the name again. That
 * applies each message once if all producers of the name send the same input, such as a log.
 */
public final class SourceGroup {
  private final Sender sender;
  private final long sourceId;
  private final long epoch;
  private final int finishedStreamId;

  /** By partition - 1, as are the arrays of the next field. */
  private final SourceMark[] emptyMarks;

  private final Map<Integer, SourceMark[]> marksByStreamId = new HashMap<>();
  private final Set<Integer> takenStreamIds = new HashSet<>();

  SourceGroup(Sender sender, long sourceId, long epoch, List<OpenedMarks> replies) {
    this.sender = sender;
    this.sourceId = sourceId;
    this.epoch = epoch;
    finishedStreamId = replies.stream().mapToInt(OpenedMarks::finishedStreamId).min().orElseThrow();
    emptyMarks =
        replies.stream()
            .map(
                reply ->
                    new SourceMark(epoch, Sources.NO_SEQUENCE, 0, reply.historyEpoch(), List.of()))
            .toArray(SourceMark[]::new);
    for (int index = 0; index < emptyMarks.length; index++) {
      for (StreamMark mark : replies.get(index).marks()) {
        marksByStreamId.computeIfAbsent(mark.streamId(), id -> emptyMarks.clone())[index] =
            new SourceMark(
                epoch,
                mark.sequence(),
                mark.checksum(),
                emptyMarks[index].historyEpoch(),
                mark.filters());
      }
    }
  }

  /**
   * Returns the source of a stream that the open covered, without a request. It returns null from
   * the second call on, since the marks may have moved, and for a stream whose restore had not
   * finished: open the name again for that stream.
   */
  public synchronized @Nullable NamedSource takeSource(int streamId) {
    boolean isCovered =
        streamId <= finishedStreamId || sender.getPartitioner().findOrigin(streamId) == null;
    if (!isCovered || !takenStreamIds.add(streamId)) {
      return null;
    }
    SourceMark[] marks = marksByStreamId.remove(streamId);
    return new NamedSource(
        new NamedSourceState(
            sender,
            streamId,
            sourceId,
            epoch | Sources.OPEN_ON_DEMAND,
            Collections.unmodifiableList(Arrays.asList(marks == null ? emptyMarks : marks))));
  }
}
