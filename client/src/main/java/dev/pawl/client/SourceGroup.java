package dev.pawl.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.client.internal.producer.NamedSourceState;
import dev.pawl.client.internal.producer.Sender;
import dev.pawl.client.internal.producer.SourceOpen;
import dev.pawl.protocol.PartitionRequest.OpenedMarks;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PartitionRequest.StreamMark;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.SliceMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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

  private final Map<Integer, SourceMark> emptyMarksByPartition = new HashMap<>();

  private final Map<Integer, @Nullable Long> overrideEpochsByPartition = new HashMap<>();

  /** By stream id, and then by partition. */
  private final Map<Integer, Map<Integer, SourceMark>> marks = new HashMap<>();

  private final Set<Integer> takenStreamIds = new HashSet<>();

  SourceGroup(Sender sender, SourceOpen open, SourceOpen.Opened<OpenedMarks> opened) {
    this.sender = sender;
    sourceId = open.sourceId();
    epoch = opened.epoch();
    List<OpenedMarks> replies = opened.replies();
    finishedStreamId = replies.stream().mapToInt(OpenedMarks::finishedStreamId).min().orElseThrow();
    for (int index = 0; index < replies.size(); index++) {
      int partition = open.partitions().get(index);
      long historyEpoch = replies.get(index).historyEpoch();
      boolean keepsGaps = replies.get(index).keepsGaps();
      overrideEpochsByPartition.put(partition, replies.get(index).overrideEpoch());
      emptyMarksByPartition.put(
          partition,
          new SourceMark(
              epoch, Sources.NO_SEQUENCE, 0, historyEpoch, List.of(), List.of(), keepsGaps, 0));
      for (StreamMark mark : replies.get(index).marks()) {
        marks
            .computeIfAbsent(mark.streamId(), ignored -> new HashMap<>())
            .put(
                partition,
                new SourceMark(
                    epoch,
                    mark.sequence(),
                    mark.checksum(),
                    historyEpoch,
                    mark.filters(),
                    mark.gaps(),
                    keepsGaps,
                    mark.floor()));
      }
    }
  }

  /**
   * Returns the sum of the history epochs of the opened partitions that are not in {@code slices}.
   */
  public long sumOtherHistoryEpochs(SliceMap slices) {
    return emptyMarksByPartition.entrySet().stream()
        .filter(entry -> !slices.hasPartition(entry.getKey()))
        .mapToLong(entry -> entry.getValue().historyEpoch())
        .sum();
  }

  /**
   * Returns a sum that rises whenever an override may have lost messages in {@code slices}. It is
   * empty if one of their nodes does not report it.
   */
  public OptionalLong sumOverrideEpochs(SliceMap slices) {
    long sum = 0;
    for (int partition : slices.listPartitions()) {
      Long overrideEpoch = overrideEpochsByPartition.get(partition);
      if (overrideEpoch == null) {
        return OptionalLong.empty();
      }
      sum += overrideEpoch;
    }
    return OptionalLong.of(sum);
  }

  /** Returns whether this open has seen a restore that a partition of {@code other} had not. */
  public boolean hasLaterRestoreThan(SourceGroup other) {
    return finishedStreamId > other.finishedStreamId;
  }

  /**
   * Returns the source of a stream that the open covered. It returns null from the second call on,
   * since the marks may have moved, for a stream whose restore had not finished, and for one in a
   * partition that was added since: open the name again for that stream.
   */
  public @Nullable NamedSource takeSource(int streamId) {
    return takeSource(sender.getRouting(streamId));
  }

  /** Like {@link #takeSource(int)}, and it never blocks. */
  public synchronized @Nullable NamedSource takeSource(StreamRouting routing) {
    int streamId = routing.streamId();
    List<Integer> partitions = routing.slices().listPartitions();
    boolean isCovered =
        (streamId <= finishedStreamId || routing.partitioner().findOrigin(streamId) == null)
            && emptyMarksByPartition.keySet().containsAll(partitions);
    if (!isCovered || !takenStreamIds.add(streamId)) {
      return null;
    }
    Map<Integer, SourceMark> stored = requireNonNullElse(marks.remove(streamId), Map.of());
    List<SourceMark> bySlice =
        partitions.stream()
            .map(
                partition ->
                    requireNonNullElse(
                        stored.get(partition),
                        requireNonNull(emptyMarksByPartition.get(partition))))
            .toList();
    return new NamedSource(
        new NamedSourceState(sender, routing, sourceId, epoch | Sources.OPEN_ON_DEMAND, bySlice));
  }
}
