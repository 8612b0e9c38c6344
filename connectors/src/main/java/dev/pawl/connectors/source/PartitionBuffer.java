package dev.pawl.connectors.source;

import static java.util.Objects.requireNonNull;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.Checkpoint;
import dev.pawl.connectors.position.LogRead;
import dev.pawl.connectors.position.PartitionProgress;
import dev.pawl.connectors.source.RecordRouter.Destination;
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

  private final LegacyBindings legacyBindings;
  private final SourceContext context;
  private final PartitionProgress progress;
  private final SourceOpener opener;
  private final Map<String, StreamSender> sendersByStreamName = new HashMap<>();

  /** The senders that have records or lag. Those that sent last come last, so they take turns. */
  private final Set<StreamSender> activeSenders = new LinkedHashSet<>();

  private long bufferedBytes;
  private long rereadPosition = LogPosition.NONE;

  PartitionBuffer(
      SourceContext context, PartitionProgress progress, LegacyBindings legacyBindings) {
    this.legacyBindings = legacyBindings;
    this.context = context;
    this.progress = progress;
    opener = new SourceOpener(context, progress.getSourceName());
  }

  PartitionProgress getProgress() {
    return progress;
  }

  LegacyBindings getLegacyBindings() {
    return legacyBindings;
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

  /** Flush the dead letters before the result is stored. See {@link PartitionProgress}. */
  Checkpoint createCheckpoint(boolean isClosing) {
    // The records that wait for a missing fixed stream stay above the bound, and survive a crash.
    boolean isWaiting =
        context.router() instanceof RecordRouter.Fixed
            && activeSenders.stream().anyMatch(StreamSender::isStreamMissing);
    return progress.createCheckpoint(
        activeSenders.stream()
            .mapToLong(StreamSender::getFirstPosition)
            .reduce(LogPosition.NONE, Math::min),
        activeSenders.stream()
            .filter(sender -> !sender.hasPassedMarks())
            .mapToLong(StreamSender::getFirstPosition)
            .reduce(LogPosition.NONE, Math::min),
        isClosing || isWaiting);
  }

  private StreamSender createSender(String streamName) {
    return new StreamSender(context, Route.parse(streamName), progress, opener, legacyBindings);
  }
}
