package dev.pawl.connectors;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.pawl.connectors.RecordRouter.Destination;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged records of one assigned Kafka partition, queued by stream so that a refused
 * stream delays no other. When it is full, the streams that are responsible drop their records and
 * <em>lag</em>: they get them again from a second read. The source's thread calls it.
 */
final class PartitionBuffer {
  /** A stream that is answered sooner is only busy, and a second read would slow it down. */
  private static final long SLOW_STREAM_NANOS = Duration.ofMillis(200).toNanos();

  /** Up to this number of slow tenants, their sent records take at most half of the buffer. */
  private static final int MAX_SLOW_TENANT_COUNT = 16;

  /** What the streams of one tenant hold together, during one {@link #advance}. */
  private static final class TenantUsage {
    long sentBytes;
    boolean isSlow;
  }

  private final StreamBindings bindings;
  private final SourceContext context;
  private final PartitionProgress progress;
  private final SourceOpener opener;
  private final Map<String, StreamSender> sendersByStreamName = new HashMap<>();

  /** The senders that have records or lag. Those that sent last come last, so they take turns. */
  private final Set<StreamSender> activeSenders = new LinkedHashSet<>();

  private long bufferedBytes;
  private long rereadPosition = LogPosition.NONE;

  PartitionBuffer(SourceContext context, PartitionProgress progress, StreamBindings bindings) {
    this.bindings = bindings;
    this.context = context;
    this.progress = progress;
    opener = new SourceOpener(context, progress.getSourceName());
  }

  PartitionProgress getProgress() {
    return progress;
  }

  StreamBindings getBindings() {
    return bindings;
  }

  /** Queues the records by which {@link #getProgress} has just advanced, if it has. */
  void addRead(@Nullable LogRead read) {
    if (read == null) {
      return;
    }
    for (ConsumerRecord<byte[], byte[]> record : read.records()) {
      try {
        Destination destination = context.router().findDestination(record);
        PendingRecord pending = new PendingRecord(record, destination.key());
        StreamSender sender =
            sendersByStreamName.computeIfAbsent(destination.streamName(), this::createSender);
        if (sender.isIdle()) {
          activeSenders.add(sender);
        }
        sender.getQueue().add(pending);
      } catch (IllegalArgumentException e) {
        context.deadLetters().write(record, String.valueOf(e.getMessage()));
      }
    }
  }

  /**
   * Returns the lowest position that a lagging stream is ready for, or {@link LogPosition#NONE}.
   */
  long getRereadPosition() {
    return rereadPosition;
  }

  /** Passes a read from {@link #getRereadPosition} to the streams that are ready for it. */
  void addReread(@Nullable LogRead read) {
    if (read == null) {
      return;
    }
    long endPosition = read.endPosition();
    long nextPosition = progress.getReadPosition();
    Map<String, RecordQueue> queuesByStreamName = new HashMap<>();
    for (StreamSender sender : activeSenders) {
      if (sender.getQueue().getRereadPosition() < endPosition) {
        queuesByStreamName.put(sender.getRoute().toString(), sender.getQueue());
      }
    }
    for (ConsumerRecord<byte[], byte[]> record : read.records()) {
      try {
        Destination destination = context.router().findDestination(record);
        RecordQueue queue = queuesByStreamName.get(destination.streamName());
        if (queue != null && LogPosition.of(record) < nextPosition) {
          queue.addReread(new PendingRecord(record, destination.key()));
        }
      } catch (IllegalArgumentException _) {
        // The first read has written this record's dead letter.
      }
    }
    long lagPosition = endPosition < nextPosition ? endPosition : LogPosition.NONE;
    queuesByStreamName.values().forEach(queue -> queue.setLagPosition(lagPosition));
  }

  /** Steps every sender, and returns whether less than {@code capacityBytes} is buffered. */
  boolean advance(long capacityBytes) {
    bindings.getDeliveryLimit().moveTo(computeDeliveryLimit());
    boolean isShared = !(context.router() instanceof RecordRouter.Fixed);
    boolean mustDropRecords = isShared && bufferedBytes >= capacityBytes;
    Map<String, TenantUsage> usageByTenant = computeTenantUsage();
    long slowTenantCount = usageByTenant.values().stream().filter(usage -> usage.isSlow).count();
    // Sent records cannot be dropped, so slow tenants must not fill the buffer with them.
    long maxSentBytes =
        isShared
            ? Math.ceilDiv(capacityBytes, 2 * Math.clamp(slowTenantCount, 2, MAX_SLOW_TENANT_COUNT))
            : capacityBytes;
    long maxKeptBytes = capacityBytes / 4;
    List<StreamSender> servedSenders = new ArrayList<>();
    bufferedBytes = 0;
    rereadPosition = LogPosition.NONE;
    for (var iterator = activeSenders.iterator(); iterator.hasNext(); ) {
      StreamSender sender = iterator.next();
      RecordQueue queue = sender.getQueue();
      TenantUsage usage = requireNonNull(usageByTenant.get(sender.getRoute().tenant()));
      long otherSentBytes = usage.sentBytes - queue.getSentBytes();
      long unsentBytes = queue.getUnsentBytes();
      sender.advance(maxSentBytes - otherSentBytes);
      boolean isServed = queue.getUnsentBytes() < unsentBytes;
      usage.sentBytes = otherSentBytes + queue.getSentBytes();
      if (mustDropRecords
          && (sender.isBackingOff() || (usage.isSlow && usage.sentBytes >= maxSentBytes))) {
        queue.dropUnsent(maxKeptBytes);
        maxKeptBytes -= queue.getUnsentBytes();
      }
      bufferedBytes += queue.getUnsentBytes();
      rereadPosition = Math.min(rereadPosition, queue.getRereadPosition());
      if (sender.isIdle()) {
        iterator.remove();
        if (sender.isClosed()) {
          sendersByStreamName.remove(sender.getRoute().toString());
        }
      } else if (isServed) {
        iterator.remove();
        servedSenders.add(sender);
      }
    }
    activeSenders.addAll(servedSenders);
    // One large record can exceed a tenant's share. The producer's buffer bounds that excess.
    for (TenantUsage usage : usageByTenant.values()) {
      bufferedBytes += Math.min(usage.sentBytes, maxSentBytes);
    }
    return bufferedBytes < capacityBytes;
  }

  /** The records that wait for a fixed stream stay above it, so they survive a crash. */
  private long computeDeliveryLimit() {
    if (context.router() instanceof RecordRouter.Fixed && !activeSenders.isEmpty()) {
      StreamSender sender = activeSenders.iterator().next();
      if (!sender.isSending()) {
        return bindings.getBounds(sender.getRoute()).mergeWith(sender.getBounds()).getMaxEnd();
      }
    }
    // After a rewind, the read position is below records that were delivered.
    return Math.max(progress.getReadPosition(), bindings.getDeliveredEnd());
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  private Map<String, TenantUsage> computeTenantUsage() {
    long nowNanos = System.nanoTime();
    Map<String, TenantUsage> usageByTenant = new HashMap<>();
    for (StreamSender sender : activeSenders) {
      TenantUsage usage =
          usageByTenant.computeIfAbsent(sender.getRoute().tenant(), _ -> new TenantUsage());
      usage.sentBytes += sender.getQueue().getSentBytes();
      usage.isSlow |= sender.getQueue().getWaitNanos(nowNanos) > SLOW_STREAM_NANOS;
    }
    return usageByTenant;
  }

  /** Adds this buffer's progress to the partition's bindings, and returns them. */
  StreamBindings updateBindings() {
    bindings.addProgress(
        new DeliveryProgress(
            new DeliveryProgress.Bounds(progress.getReadPosition(), 0),
            activeSenders.stream()
                .collect(toMap(StreamSender::getRoute, StreamSender::getBounds))));
    return bindings;
  }

  /**
   * Binds each of {@code streams} that {@link StreamBindings#needsBinding needs it}, without
   * waiting for its first record, which a crash would leave with an unknown outcome. Flush the dead
   * letters first.
   */
  void bindNewStreams(Map<Route, StreamDefinition> streams) {
    updateBindings();
    Partitioner partitioner = context.client().getRouting().partitioner();
    streams.forEach(
        (route, stream) -> {
          if (!bindings.needsBinding(route)
              || (stream.isRestored() && partitioner.findOrigin(stream.id()) == null)) {
            return;
          }
          // An active sender may still deliver under the earlier binding, and then binds by itself.
          StreamSender sender = sendersByStreamName.get(route.toString());
          if (sender == null || !activeSenders.contains(sender)) {
            bindings.tryBindStream(
                route,
                partitioner,
                stream.id(),
                /* hasMarks= */ false,
                DeliveryProgress.Bounds.NONE);
          }
        });
  }

  /** Flush the dead letters before the result is stored. */
  Checkpoint createCheckpoint() {
    return progress.createCheckpoint(
        activeSenders.stream()
            .mapToLong(sender -> sender.getQueue().getFirstPosition())
            .reduce(LogPosition.NONE, Math::min));
  }

  private StreamSender createSender(String streamName) {
    return new StreamSender(context, Route.parse(streamName), progress, opener, bindings);
  }
}
