package dev.pawl.connectors;

import dev.pawl.connectors.BindingHistory.Existing;
import dev.pawl.connectors.BindingHistory.GlobalId;
import dev.pawl.connectors.DeliveryProgress.Bounds;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Stores the {@link BindingHistory} of each stream name for one Kafka partition, and how far its
 * records were delivered. Marks cannot say that, since a removed stream takes its marks with it,
 * and a dead letter moves none. A binding is durable before a record is delivered under it. The
 * source's thread calls it. Its keys in the source's compacted topic follow a prefix for the
 * partition:
 *
 * <pre>
 * progress:      (OWNER_ID|open|closed) UNBOUND_END DELIVERY_PROGRESS
 * limit:         OWNER_ID DELIVERY_LIMIT
 * TENANT/STREAM: BINDING_HISTORY
 * </pre>
 *
 * <p>Unless the progress is closed, later records may have been delivered: up to the limit if both
 * have one owner, and otherwise, as after an expelled member's write, up to the log's end.
 */
final class StreamBindings {
  private static final String PROGRESS_KEY = "progress";
  private static final String LIMIT_KEY = "limit";
  private static final String OPEN = "open";
  private static final String CLOSED = "closed";

  /** Records can name any number of missing streams, so those are bound only up to this count. */
  private static final int MAX_MISSING_NAME_COUNT = 4096;

  /** Most streams may have no record in this partition, so those are bound up to this count. */
  private static final int MAX_IDLE_NAME_COUNT = 4096;

  /** Keeps the progress below Kafka's default limit on a record, with names of any length. */
  private static final int MAX_CLOSED_ROUTE_COUNT = 1500;

  private static final int MAX_OPEN_ROUTE_COUNT = 64;

  /** Writes a value to the compacted topic. */
  interface ValueWriter {
    Future<?> writeValue(String key, String value);
  }

  private final ValueWriter writer;
  private final String ownerId = Uuid.randomUuid().toString();
  private final DeliveryLimit deliveryLimit;
  private final Map<Route, BindingHistory> historiesByRoute = new HashMap<>();
  private final Map<Route, Future<?>> pendingWrites = new HashMap<>();
  private DeliveryProgress progress = DeliveryProgress.NONE;
  private String savedProgress = "";
  private int missingNameCount;
  private final Supplier<Future<Long>> endPosition;

  /**
   * A source that stores no bindings may have delivered the records before this position. It is
   * {@link LogPosition#NONE} until the log's end is known.
   */
  private long unboundEnd;

  /** Whether the last owner may have delivered records up to the log's end, which is not known. */
  private boolean lacksLimit;

  /** Is set while {@link #unboundEnd} or {@link #lacksLimit} waits for the log's end. */
  private @Nullable Future<Long> endPositionRequest;

  /** No owner has delivered a record from this position on, once the log's end is known. */
  private long maxDeliveredEnd;

  /**
   * Loads {@code valuesByKey}, and stores that the partition is open.
   *
   * @param followsUnboundOwner whether the last owner was a source that stores no bindings
   * @param endPosition fetches the log's end
   */
  StreamBindings(
      Map<String, String> valuesByKey,
      boolean followsUnboundOwner,
      ValueWriter writer,
      Supplier<Future<Long>> endPosition) {
    this.endPosition = endPosition;
    this.writer = writer;
    valuesByKey.keySet().forEach(key -> loadValue(key, valuesByKey));
    maxDeliveredEnd = progress.getMaxEnd();
    if (followsUnboundOwner) {
      unboundEnd = LogPosition.NONE;
      for (Route route : List.copyOf(historiesByRoute.keySet())) {
        storeHistory(route, getHistory(route).withUnknown(progress.getBounds(route)));
      }
      pendingWrites.values().forEach(KafkaCluster::await);
    }
    if (lacksLimit || unboundEnd == LogPosition.NONE) {
      endPositionRequest = endPosition.get();
    }
    Future<?> progressWrite = saveProgress(/* isClosing= */ false);
    deliveryLimit =
        new DeliveryLimit(position -> writer.writeValue(LIMIT_KEY, ownerId + " " + position));
    KafkaCluster.await(progressWrite);
  }

  private void loadValue(String key, Map<String, String> valuesByKey) {
    String value = valuesByKey.getOrDefault(key, "");
    try {
      if (key.equals(PROGRESS_KEY)) {
        String[] fields = value.split(" ", 3);
        String[] limitFields = valuesByKey.getOrDefault(LIMIT_KEY, "").split(" ", 2);
        unboundEnd = Long.parseLong(fields[1]);
        progress = DeliveryProgress.parse(fields[2]);
        if (fields[0].equals(limitFields[0])) {
          addUnknownRange(Long.parseLong(limitFields[1]));
        } else {
          lacksLimit = !fields[0].equals(CLOSED);
        }
      } else if (!key.equals(LIMIT_KEY)) {
        BindingHistory history = BindingHistory.parse(value);
        historiesByRoute.put(Route.parse(key), history);
        missingNameCount += history.hasStream() ? 0 : 1;
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH,
          ("the topic pawl-offsets-NAME has a value for '%s' in a format that this build of Pawl"
                  + " does not read; run the build that wrote it, or see \"Recreated streams\" in"
                  + " docs/kafka.md")
              .formatted(key));
    }
  }

  Bounds getBounds(Route route) {
    return progress.getBounds(route);
  }

  long getDeliveredEnd() {
    return progress.defaultBounds().settledEnd();
  }

  /** Returns a position from which on no record was ever delivered. It may wait for Kafka. */
  long fetchMaxDeliveredEnd() {
    return tryCompleteRecovery()
        ? Math.max(maxDeliveredEnd, unboundEnd)
        : KafkaCluster.await(endPosition.get());
  }

  /** Notes that the record at {@code position} was sent, or has reached no stream. */
  void addDelivery(long position) {
    maxDeliveredEnd = Math.max(maxDeliveredEnd, position + 1);
  }

  DeliveryLimit getDeliveryLimit() {
    return deliveryLimit;
  }

  private void addUnknownRange(long endPosition) {
    addProgress(new DeliveryProgress(new Bounds(0, endPosition), Map.of()));
    maxDeliveredEnd = Math.max(maxDeliveredEnd, endPosition);
  }

  /** Never waits, since a partition without a leader must not delay the others. */
  private boolean tryCompleteRecovery() {
    if (endPositionRequest != null && endPositionRequest.isDone()) {
      try {
        long logEnd = KafkaCluster.await(endPositionRequest);
        if (lacksLimit) {
          addUnknownRange(logEnd);
        }
        if (unboundEnd == LogPosition.NONE) {
          unboundEnd = logEnd;
        }
        lacksLimit = false;
        endPositionRequest = null;
      } catch (RetriableException _) {
        endPositionRequest = endPosition.get();
      }
    }
    return endPositionRequest == null;
  }

  /** Flush the dead letters before the progress is saved. */
  void addProgress(DeliveryProgress latest) {
    progress = progress.mergeWith(latest);
  }

  /** A write that fails only widens the unknown range. Deliver nothing after {@code isClosing}. */
  Future<?> saveProgress(boolean isClosing) {
    tryCompleteRecovery();
    boolean isClosed = isClosing && !lacksLimit;
    String text =
        String.join(
            " ",
            isClosed ? CLOSED : lacksLimit ? OPEN : ownerId,
            Long.toString(unboundEnd),
            progress
                .limitRoutes(isClosed ? MAX_CLOSED_ROUTE_COUNT : MAX_OPEN_ROUTE_COUNT)
                .encode());
    if (text.equals(savedProgress)) {
      return CompletableFuture.completedFuture(text);
    }
    savedProgress = text;
    return writer.writeValue(PROGRESS_KEY, text);
  }

  /**
   * Returns whether a listed stream named {@code route} is bound before its first record. A source
   * that stores no bindings may have delivered to any name, and a successor must not get that.
   */
  boolean needsBinding(Route route) {
    return hasBinding(route) || (unboundEnd > 0 && historiesByRoute.size() < MAX_IDLE_NAME_COUNT);
  }

  private boolean hasBinding(Route route) {
    return historiesByRoute.containsKey(route);
  }

  /**
   * Returns whether it is durable that the records of {@code route} reach no stream. Otherwise, ask
   * again later.
   *
   * @param mayExist whether a stream may have the name, beyond the token's reach
   * @param senderBounds how far the caller has delivered the records of {@code route}
   */
  boolean tryBindMissing(Route route, boolean mayExist, Bounds senderBounds) {
    if (!tryCompleteRecovery()) {
      return false;
    }
    if (!hasBinding(route)) {
      if (missingNameCount >= MAX_MISSING_NAME_COUNT) {
        return true;
      }
      missingNameCount++;
    }
    Bounds delivered = progress.getBounds(route).mergeWith(senderBounds);
    BindingHistory history = getHistory(route);
    storeHistory(route, mayExist ? history.withUnknown(delivered) : history.withMissing(delivered));
    return isDurable(route);
  }

  /**
   * Returns the bounds of the records that are not for {@code streamId}, or null if the caller must
   * ask again later.
   *
   * @param hasMarks whether the stream is known to have applied records of this partition
   * @param senderBounds how far the caller has delivered the records of {@code route}
   */
  @Nullable Bounds tryBindStream(
      Route route, Partitioner partitioner, int streamId, boolean hasMarks, Bounds senderBounds) {
    GlobalId stream = GlobalId.of(partitioner, streamId);
    GlobalId original = GlobalId.ofOriginal(partitioner, streamId);
    BindingHistory history = getHistory(route);
    if (hasBinding(route) && !history.isBoundTo(stream) && !tryCompleteRecovery()) {
      return null;
    }
    Bounds delivered = progress.getBounds(route).mergeWith(senderBounds);
    Bounds start = history.findStart(stream, original);
    if (start == null) {
      // Marks without a binding refute the history, so they alone decide what is a duplicate.
      start = hasMarks ? Bounds.NONE : delivered;
    }
    storeHistory(route, history.withStream(new Existing(delivered, stream, original, start)));
    return isDurable(route) ? history.markLostRecordsUnknown(original, start) : null;
  }

  /**
   * Returns whether a stream named {@code route} may have applied the record at {@code position}.
   */
  boolean mayBeApplied(Route route, long position) {
    return position < unboundEnd
        || (position < progress.getBounds(route).getMaxEnd() && getHistory(route).hasStream());
  }

  private BindingHistory getHistory(Route route) {
    return historiesByRoute.getOrDefault(route, BindingHistory.EMPTY);
  }

  private void storeHistory(Route route, BindingHistory history) {
    if (!history.equals(historiesByRoute.put(route, history))) {
      pendingWrites.put(route, writer.writeValue(route.toString(), history.encode()));
    }
  }

  private boolean isDurable(Route route) {
    Future<?> write = pendingWrites.get(route);
    if (write != null && write.isDone()) {
      KafkaCluster.await(write);
      pendingWrites.remove(route, write);
    }
    return !pendingWrites.containsKey(route);
  }
}
