package dev.pawl.connectors.source;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.DeliveryBound;
import dev.pawl.protocol.CatalogRequest.RouteTarget;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import dev.pawl.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Imports what release 0.2.0 stored for one Kafka partition in {@code pawl-offsets-NAME}, since the
 * catalog knows nothing of the streams that were removed before cluster version 4.
 *
 * <pre>
 * progress:      (closed|OWNER) UNBOUND_END BOUNDS TENANT/STREAM,BOUNDS...
 * TENANT/STREAM: (missing:BOUNDS|unknown:BOUNDS|existing:BOUNDS:STREAM:ORIGINAL:START_BOUNDS)...
 * </pre>
 *
 * <p>Bounds are two positions, and a stream is its cluster's fingerprint and its id, each pair with
 * a comma. The latest period of a name comes first.
 */
record LegacyBindings(Map<String, String> valuesByKey) {
  static final LegacyBindings NONE = new LegacyBindings(Map.of());

  /** After an override, the catalog skips more ids than this. */
  private static final int MIN_OVERRIDE_ID_GAP = 1 << 18;

  private static final Pattern POSITION_SEPARATOR = Pattern.compile("[ ,]");

  private record GlobalId(long clusterFingerprint, int streamId) {
    static GlobalId of(long hashKey0, long hashKey1, int streamId) {
      return new GlobalId(Partitioner.computeHash(hashKey0, hashKey1, Bytes.EMPTY, 0, 0), streamId);
    }

    static GlobalId parse(String text) {
      String[] fields = text.split(",", 2);
      return new GlobalId(Long.parseLong(fields[0]), Integer.parseInt(fields[1]));
    }

    /** Returns whether no override, which may have lost {@code earlier}, came between the two. */
    boolean followsClosely(GlobalId earlier) {
      return clusterFingerprint == earlier.clusterFingerprint
          && streamId - earlier.streamId < MIN_OVERRIDE_ID_GAP;
    }
  }

  /** Returns the {@link DeliveryBound} after a clean stop, and else {@link LogPosition#NONE}. */
  long findDeliveryBound() {
    String progress = valuesByKey.getOrDefault("progress", "");
    return progress.startsWith("closed ") ? findHighestPosition(progress) : LogPosition.NONE;
  }

  /**
   * Returns {@code target} as the catalog would, if it had seen the earlier streams of {@code
   * route}. If the source has bound this stream, the result has that start.
   */
  RouteTarget mergeWith(RouteTarget target, Route route, String source, Partitioner partitioner) {
    List<String[]> periods =
        Arrays.stream(valuesByKey.getOrDefault(route.toString(), "").split(" ", -1))
            .map(period -> period.split(":", -1))
            .filter(fields -> fields[0].equals("missing") || fields[0].equals("existing"))
            .toList();
    if (periods.isEmpty()) {
      return target;
    }
    int streamId = target.getStreamId();
    StreamOrigin origin = partitioner.findOrigin(streamId);
    GlobalId original =
        origin == null
            ? GlobalId.of(partitioner.hashKey0(), partitioner.hashKey1(), streamId)
            : GlobalId.of(origin.hashKey0(), origin.hashKey1(), streamId - origin.idOffset());
    @Nullable Long start = null;
    @Nullable GlobalId previous = null;
    for (String[] fields : periods.stream().filter(it -> it[0].equals("existing")).toList()) {
      if (GlobalId.parse(fields[3]).equals(original)) {
        start = findHighestPosition(fields[4]);
        previous = null;
      } else if (previous == null) {
        previous = GlobalId.parse(fields[2]);
      }
    }
    boolean isAfterRemoval = previous == null || original.followsClosely(previous);
    if (start != null) {
      SourceStart imported =
          new SourceStart(
              streamId,
              source,
              start,
              isAfterRemoval,
              LogPosition.getOffset(start),
              /* isReleased= */ false);
      return new RouteTarget(
          target.stream(), false, false, start == 0 ? List.of() : List.of(imported));
    }
    return target.isNamesake()
        ? target
        : new RouteTarget(target.stream(), true, origin == null && isAfterRemoval, List.of());
  }

  private static long findHighestPosition(String text) {
    return POSITION_SEPARATOR
        .splitAsStream(text)
        .filter(field -> field.matches("\\d+"))
        .mapToLong(Long::parseLong)
        .reduce(0, Math::max);
  }
}
