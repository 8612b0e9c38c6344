package dev.pawl.connectors;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How far the records of each stream name in a Kafka partition have ever been delivered. Unlike a
 * {@link Checkpoint}, it never moves back, and one refused stream does not hold it back for others.
 * Its text is {@code SETTLED,UNKNOWN TENANT/STREAM,SETTLED,UNKNOWN...}.
 *
 * @param defaultBounds those of every name that {@code boundsByRoute} lacks
 */
record DeliveryProgress(Bounds defaultBounds, Map<Route, Bounds> boundsByRoute) {
  static final DeliveryProgress NONE = new DeliveryProgress(Bounds.NONE, Map.of());

  /**
   * Two {@link LogPosition}s. A record before {@code settledEnd} was acknowledged or is a dead
   * letter. A later one before {@code unknownEnd} may be, and no other is.
   */
  record Bounds(long settledEnd, long unknownEnd) {
    static final Bounds NONE = new Bounds(0, 0);

    static Bounds parse(String text) {
      String[] fields = text.split(",", 2);
      return new Bounds(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }

    String encode() {
      return settledEnd + "," + unknownEnd;
    }

    long getMaxEnd() {
      return Math.max(settledEnd, unknownEnd);
    }

    Bounds mergeWith(Bounds other) {
      return new Bounds(
          Math.max(settledEnd, other.settledEnd), Math.max(unknownEnd, other.unknownEnd));
    }
  }

  static DeliveryProgress parse(String text) {
    String[] fields = text.split(" ", -1);
    return new DeliveryProgress(
        Bounds.parse(fields[0]),
        Arrays.stream(fields)
            .skip(1)
            .map(field -> field.split(",", 2))
            .collect(toMap(pair -> Route.parse(pair[0]), pair -> Bounds.parse(pair[1]))));
  }

  String encode() {
    return boundsByRoute.entrySet().stream()
        .map(entry -> " " + entry.getKey() + "," + entry.getValue().encode())
        .collect(joining("", defaultBounds.encode(), ""));
  }

  Bounds getBounds(Route route) {
    return boundsByRoute.getOrDefault(route, defaultBounds);
  }

  long getMaxEnd() {
    return boundsByRoute.values().stream().reduce(defaultBounds, Bounds::mergeWith).getMaxEnd();
  }

  DeliveryProgress mergeWith(DeliveryProgress other) {
    Bounds mergedDefault = defaultBounds.mergeWith(other.defaultBounds);
    Map<Route, Bounds> merged = new HashMap<>(boundsByRoute);
    merged.putAll(other.boundsByRoute);
    merged.replaceAll((route, _) -> getBounds(route).mergeWith(other.getBounds(route)));
    merged
        .values()
        .removeIf(
            bounds ->
                bounds.settledEnd() == mergedDefault.settledEnd()
                    && bounds.unknownEnd()
                        <= Math.max(mergedDefault.settledEnd(), mergedDefault.unknownEnd()));
    return new DeliveryProgress(mergedDefault, merged);
  }

  /** Keeps the {@code maxCount} names that lag most, and widens the default to cover the others. */
  DeliveryProgress limitRoutes(int maxCount) {
    List<Route> routes = new ArrayList<>(boundsByRoute.keySet());
    routes.sort(Comparator.comparingLong(route -> getBounds(route).settledEnd()));
    Map<Route, Bounds> kept = new HashMap<>();
    Bounds widened = defaultBounds;
    for (Route route : routes) {
      Bounds bounds = getBounds(route);
      if (kept.size() < maxCount) {
        kept.put(route, bounds);
      } else {
        Bounds highest = widened.mergeWith(bounds);
        widened =
            new Bounds(
                Math.min(widened.settledEnd(), bounds.settledEnd()),
                Math.max(highest.settledEnd(), highest.unknownEnd()));
      }
    }
    return new DeliveryProgress(widened, kept);
  }
}
