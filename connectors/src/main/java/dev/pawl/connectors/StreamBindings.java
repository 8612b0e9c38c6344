package dev.pawl.connectors;

import static java.util.stream.Collectors.joining;

import dev.pawl.connectors.DeliveryProgress.Bounds;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamOrigin;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Records which streams have had each name for one Kafka partition, and where the records of each
 * begin. Marks cannot say that, since a removed stream takes its marks with it, and a dead letter
 * moves none. A binding is durable before a record is delivered under it. The source's thread calls
 * it. Its keys in the source's compacted topic follow a prefix for the partition:
 *
 * <pre>
 * progress:      (OWNER_ID|open|closed) DELIVERY_PROGRESS
 * limit:         OWNER_ID DELIVERY_LIMIT
 * TENANT/STREAM: STREAM_FINGERPRINT,CLUSTER_FINGERPRINT,STREAM_ID,SETTLED,UNKNOWN...  latest first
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
  private static final long NO_STREAM = 0;
  private static final int MAX_BINDINGS_PER_NAME = 32;

  /** Records can name any number of missing streams, so those are bound only up to this count. */
  private static final int MAX_MISSING_NAME_COUNT = 4096;

  /** Keeps the progress below Kafka's default limit on a record, with names of any length. */
  private static final int MAX_CLOSED_ROUTE_COUNT = 1500;

  private static final int MAX_OPEN_ROUTE_COUNT = 64;

  /** Writes a value to the compacted topic. */
  interface ValueWriter {
    Future<?> writeValue(String key, String value);
  }

  /** {@code earlierBounds} cover the records that were delivered before the stream had the name. */
  private record Binding(
      long streamFingerprint, long clusterFingerprint, int streamId, Bounds earlierBounds) {
    static Binding parse(String text) {
      String[] fields = text.split(",", 4);
      return new Binding(
          Long.parseLong(fields[0]),
          Long.parseLong(fields[1]),
          Integer.parseInt(fields[2]),
          Bounds.parse(fields[3]));
    }

    String encode() {
      return streamFingerprint
          + ","
          + clusterFingerprint
          + ","
          + streamId
          + ","
          + earlierBounds.encode();
    }

    boolean isMissing() {
      return streamFingerprint == NO_STREAM;
    }
  }

  private final ValueWriter writer;
  private final String ownerId = Uuid.randomUuid().toString();
  private final DeliveryLimit deliveryLimit;
  private final Map<Route, List<Binding>> bindingsByRoute = new HashMap<>();
  private final Map<Route, Future<?>> pendingWrites = new HashMap<>();
  private DeliveryProgress progress = DeliveryProgress.NONE;
  private String savedProgress = "";
  private int missingNameCount;
  private final Supplier<Future<Long>> endPosition;

  /** Is set after a crash, until {@link #progress} covers what that owner may have delivered. */
  private @Nullable Future<Long> endPositionRequest;

  /**
   * Loads {@code valuesByKey}, and stores that the partition is open.
   *
   * @param endPosition fetches the log's end
   */
  StreamBindings(
      Map<String, String> valuesByKey, ValueWriter writer, Supplier<Future<Long>> endPosition) {
    this.endPosition = endPosition;
    this.writer = writer;
    for (Map.Entry<String, String> entry : valuesByKey.entrySet()) {
      if (entry.getKey().equals(PROGRESS_KEY)) {
        String[] fields = entry.getValue().split(" ", 2);
        String[] limitFields = valuesByKey.getOrDefault(LIMIT_KEY, "").split(" ", 2);
        progress = DeliveryProgress.parse(fields[1]);
        if (fields[0].equals(limitFields[0])) {
          addUnknownRange(Long.parseLong(limitFields[1]));
        } else if (!fields[0].equals(CLOSED)) {
          endPositionRequest = endPosition.get();
        }
      } else if (!entry.getKey().equals(LIMIT_KEY)) {
        List<Binding> bindings =
            Arrays.stream(entry.getValue().split(" ", -1)).map(Binding::parse).toList();
        bindingsByRoute.put(Route.parse(entry.getKey()), bindings);
        missingNameCount += bindings.stream().allMatch(Binding::isMissing) ? 1 : 0;
      }
    }
    Future<?> progressWrite = saveProgress(/* isClosing= */ false);
    deliveryLimit =
        new DeliveryLimit(position -> writer.writeValue(LIMIT_KEY, ownerId + " " + position));
    KafkaCluster.await(progressWrite);
  }

  Bounds getBounds(Route route) {
    return progress.getBounds(route);
  }

  long getDeliveredEnd() {
    return progress.defaultBounds().settledEnd();
  }

  DeliveryLimit getDeliveryLimit() {
    return deliveryLimit;
  }

  private void addUnknownRange(long endPosition) {
    addProgress(new DeliveryProgress(new Bounds(0, endPosition), Map.of()));
  }

  /** Never waits, since a partition without a leader must not delay the others. */
  private boolean tryCompleteRecovery() {
    if (endPositionRequest != null && endPositionRequest.isDone()) {
      try {
        addUnknownRange(KafkaCluster.await(endPositionRequest));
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
    boolean isRecovered = tryCompleteRecovery();
    String openState = isRecovered ? ownerId : OPEN;
    String text =
        isRecovered && isClosing
            ? CLOSED + " " + progress.limitRoutes(MAX_CLOSED_ROUTE_COUNT).encode()
            : openState + " " + progress.limitRoutes(MAX_OPEN_ROUTE_COUNT).encode();
    if (text.equals(savedProgress)) {
      return CompletableFuture.completedFuture(text);
    }
    savedProgress = text;
    return writer.writeValue(PROGRESS_KEY, text);
  }

  boolean hasBinding(Route route) {
    return bindingsByRoute.containsKey(route);
  }

  /** Returns whether it is durable that {@code route} has no stream. Otherwise, ask again later. */
  boolean tryBindMissing(Route route) {
    if (!bindingsByRoute.containsKey(route)) {
      if (missingNameCount >= MAX_MISSING_NAME_COUNT) {
        return true;
      }
      missingNameCount++;
    }
    return tryStoreBinding(route, new Binding(NO_STREAM, 0, 0, Bounds.NONE));
  }

  /**
   * Returns the bounds of the records that are not for {@code streamId}, or null if the caller must
   * ask again later.
   *
   * @param hasMarks whether the stream has applied records of this partition
   * @param senderBounds how far the caller has delivered the records of {@code route}
   */
  @Nullable Bounds tryBindStream(
      Route route, Partitioner partitioner, int streamId, boolean hasMarks, Bounds senderBounds) {
    // A restored stream has a new id, but keeps the hash function of its original.
    long streamFingerprint = partitioner.computeKeyHash(streamId, Bytes.EMPTY, 0, 0);
    long clusterFingerprint = partitioner.computeKeyHash(0, Bytes.EMPTY, 0, 0);
    StreamOrigin origin = partitioner.findOrigin(streamId);
    List<Binding> bindings = bindingsByRoute.getOrDefault(route, List.of());
    Optional<Binding> known =
        bindings.stream()
            .filter(binding -> binding.streamFingerprint() == streamFingerprint)
            .findAny();
    Bounds bounds;
    if (known.isPresent()) {
      bounds = known.get().earlierBounds();
    } else if (hasMarks
        || bindings.isEmpty()
        || (origin != null && !hasPredecessor(bindings, origin, streamId))) {
      bounds = Bounds.NONE;
    } else if (origin == null
        && !bindings.getFirst().isMissing()
        && bindings.getFirst().clusterFingerprint() != clusterFingerprint) {
      // This stream replaces one that was lost with its cluster, and that the backup lacks.
      bounds = bindings.getFirst().earlierBounds();
    } else if (tryCompleteRecovery()) {
      bounds = progress.getBounds(route).mergeWith(senderBounds);
      // A restored stream starts where the first successor of its original did.
      for (Binding binding : bindings) {
        if (origin != null
            && !binding.isMissing()
            && !hasPredecessor(List.of(binding), origin, streamId)
            && binding.earlierBounds().settledEnd() > 0) {
          bounds = binding.earlierBounds();
        }
      }
    } else {
      return null;
    }
    return tryStoreBinding(
            route, new Binding(streamFingerprint, clusterFingerprint, streamId, bounds))
        ? bounds
        : null;
  }

  /** Returns whether a stream in {@code bindings} is older than the original of a restored one. */
  private static boolean hasPredecessor(List<Binding> bindings, StreamOrigin origin, int streamId) {
    long clusterFingerprint =
        new Partitioner(origin.hashKey0(), origin.hashKey1(), 1)
            .computeKeyHash(0, Bytes.EMPTY, 0, 0);
    return bindings.stream()
        .filter(binding -> binding.clusterFingerprint() == clusterFingerprint)
        .anyMatch(binding -> binding.streamId() < streamId - origin.idOffset());
  }

  /**
   * Returns whether a stream named {@code route} may have applied the record at {@code position}.
   */
  boolean mayBeApplied(Route route, long position) {
    Bounds bounds = progress.getBounds(route);
    return position < Math.max(bounds.settledEnd(), bounds.unknownEnd())
        && !bindingsByRoute.getOrDefault(route, List.of()).stream().allMatch(Binding::isMissing);
  }

  private boolean tryStoreBinding(Route route, Binding binding) {
    List<Binding> earlier = bindingsByRoute.getOrDefault(route, List.of());
    if (earlier.isEmpty() || !earlier.getFirst().equals(binding)) {
      List<Binding> bindings =
          Stream.concat(
                  Stream.of(binding),
                  earlier.stream()
                      .filter(other -> other.streamFingerprint() != binding.streamFingerprint()))
              .limit(MAX_BINDINGS_PER_NAME)
              .toList();
      bindingsByRoute.put(route, bindings);
      pendingWrites.put(
          route,
          writer.writeValue(
              route.toString(), bindings.stream().map(Binding::encode).collect(joining(" "))));
    }
    Future<?> write = pendingWrites.get(route);
    if (write != null && write.isDone()) {
      KafkaCluster.await(write);
      pendingWrites.remove(route, write);
    }
    return !pendingWrites.containsKey(route);
  }
}
