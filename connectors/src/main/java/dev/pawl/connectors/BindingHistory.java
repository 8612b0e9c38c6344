package dev.pawl.connectors;

import static java.util.stream.Collectors.joining;

import dev.pawl.connectors.DeliveryProgress.Bounds;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamOrigin;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one stream name has referred to while the records of one Kafka partition were delivered.
 *
 * <p>The invariant: a stream gets no record that was delivered under its name before its
 * <em>original</em> was created, and every other record that it lacks. The original is the stream
 * itself, unless it was restored. So all restores of one original have the same start, and the
 * start of an original that the source has not seen is where the first later binding began.
 *
 * <p>A cluster's stream ids ascend, which orders the bindings of streams. Where a binding without a
 * stream may be later than an original's creation, it counts as later, so no record is omitted.
 *
 * @param bindings latest first
 */
record BindingHistory(List<Binding> bindings) {
  static final BindingHistory EMPTY = new BindingHistory(List.of());
  private static final int MAX_BINDING_COUNT = 64;

  /**
   * After an override, the catalog skips at least twice this number of ids from the highest that
   * has survived. The other half allows for the ids that were lost.
   */
  private static final int MIN_OVERRIDE_ID_GAP = 1 << 18;

  /** Identifies a stream among all clusters. */
  record GlobalId(long clusterFingerprint, int streamId) {
    static GlobalId of(Partitioner partitioner, int streamId) {
      return of(partitioner.hashKey0(), partitioner.hashKey1(), streamId);
    }

    /** A restored stream has a new id, but keeps the hash function of its original. */
    static GlobalId ofOriginal(Partitioner partitioner, int streamId) {
      StreamOrigin origin = partitioner.findOrigin(streamId);
      return origin == null
          ? of(partitioner, streamId)
          : of(origin.hashKey0(), origin.hashKey1(), streamId - origin.idOffset());
    }

    private static GlobalId of(long hashKey0, long hashKey1, int streamId) {
      return new GlobalId(Partitioner.computeHash(hashKey0, hashKey1, Bytes.EMPTY, 0, 0), streamId);
    }

    static GlobalId parse(String text) {
      String[] fields = text.split(",", 2);
      return new GlobalId(Long.parseLong(fields[0]), Integer.parseInt(fields[1]));
    }

    String encode() {
      return clusterFingerprint + "," + streamId;
    }

    boolean hasSameCluster(GlobalId other) {
      return clusterFingerprint == other.clusterFingerprint;
    }

    boolean isOlderThan(GlobalId other) {
      return hasSameCluster(other) && streamId < other.streamId;
    }
  }

  /** One period of the name. */
  sealed interface Binding {
    /** Returns how far the name's records had been delivered when the period began. */
    Bounds deliveredBounds();
  }

  /** The name had no stream, so its records became dead letters. */
  record Missing(Bounds deliveredBounds) implements Binding {}

  /** The token did not reach the name, or a source ran that stores no bindings. */
  record Unknown(Bounds deliveredBounds) implements Binding {}

  /** {@code startBounds} cover the records that are not for {@code original} and its restores. */
  record Existing(Bounds deliveredBounds, GlobalId stream, GlobalId original, Bounds startBounds)
      implements Binding {}

  static BindingHistory parse(String text) {
    return new BindingHistory(
        Arrays.stream(text.split(" ", -1)).map(BindingHistory::parseBinding).toList());
  }

  private static Binding parseBinding(String text) {
    String[] fields = text.split(":", -1);
    return switch (fields[0]) {
      case "missing" -> new Missing(Bounds.parse(fields[1]));
      case "unknown" -> new Unknown(Bounds.parse(fields[1]));
      case "existing" ->
          new Existing(
              Bounds.parse(fields[1]),
              GlobalId.parse(fields[2]),
              GlobalId.parse(fields[3]),
              Bounds.parse(fields[4]));
      default -> throw new IllegalArgumentException("unknown kind of binding: " + fields[0]);
    };
  }

  String encode() {
    return bindings.stream().map(BindingHistory::encodeBinding).collect(joining(" "));
  }

  private static String encodeBinding(Binding binding) {
    return switch (binding) {
      case Missing(Bounds delivered) -> "missing:" + delivered.encode();
      case Unknown(Bounds delivered) -> "unknown:" + delivered.encode();
      case Existing(Bounds delivered, GlobalId stream, GlobalId original, Bounds start) ->
          String.join(
              ":",
              "existing",
              delivered.encode(),
              stream.encode(),
              original.encode(),
              start.encode());
    };
  }

  boolean hasStream() {
    return listStreams().findAny().isPresent();
  }

  /** Returns whether {@code stream} has the latest binding. */
  boolean isBoundTo(GlobalId stream) {
    return getLatest() instanceof Existing latest && latest.stream().equals(stream);
  }

  BindingHistory withMissing(Bounds deliveredBounds) {
    return getLatest() instanceof Missing ? this : withBinding(new Missing(deliveredBounds));
  }

  BindingHistory withUnknown(Bounds deliveredBounds) {
    return getLatest() instanceof Unknown ? this : withBinding(new Unknown(deliveredBounds));
  }

  /** Ignores a {@code stream} that a binding shows to be removed: the caller's view was stale. */
  BindingHistory withStream(Existing binding) {
    GlobalId stream = binding.stream();
    BindingHistory known = withoutLatestUnknown();
    if (known.isBoundTo(stream)) {
      return known;
    }
    boolean isRemoved =
        listStreams().anyMatch(other -> stream.isOlderThan(other.stream()))
            || (getLatest() instanceof Missing
                && listStreams().limit(1).anyMatch(other -> other.stream().equals(stream)));
    return isRemoved ? this : withBinding(binding);
  }

  /**
   * Returns the bounds of the records that are not for {@code stream}, or null if those are all
   * that have been delivered so far.
   */
  @Nullable Bounds findStart(GlobalId stream, GlobalId original) {
    for (Binding binding : bindings) {
      if (binding instanceof Existing existing && existing.original().equals(original)) {
        return existing.startBounds();
      }
    }
    boolean isLatest =
        stream.equals(original)
            && listStreams().noneMatch(other -> stream.isOlderThan(other.stream()));
    return isLatest ? findStartOfLatest(stream) : findStartOfRemoved(stream, original);
  }

  /**
   * Returns {@code start}, with an unknown outcome for the records of the stream that preceded
   * {@code original} if an override may have lost that stream. Its removal would look the same.
   */
  Bounds markLostRecordsUnknown(GlobalId original, Bounds start) {
    return listStreams()
        .filter(other -> other.stream().isOlderThan(original))
        .findFirst()
        .filter(other -> original.streamId() - other.stream().streamId() >= MIN_OVERRIDE_ID_GAP)
        .map(other -> Math.min(other.startBounds().settledEnd(), start.settledEnd()))
        .map(settledEnd -> new Bounds(settledEnd, start.getMaxEnd()))
        .orElse(start);
  }

  /** {@code stream} has had the name since its creation, so only an unknown period can be its. */
  private @Nullable Bounds findStartOfLatest(GlobalId stream) {
    Binding previous = withoutLatestUnknown().getLatest();
    if (previous == null) {
      return Bounds.NONE;
    }
    if (previous instanceof Existing existing && !existing.stream().hasSameCluster(stream)) {
      // The stream replaces one that was lost with its cluster, and that the backup lacks.
      return existing.startBounds();
    }
    return getLatest() instanceof Unknown unknown ? unknown.deliveredBounds() : null;
  }

  private @Nullable Bounds findStartOfRemoved(GlobalId stream, GlobalId original) {
    Bounds start = null;
    Existing replaced = null;
    boolean mayReplace = stream.hasSameCluster(original);
    for (Binding binding : bindings) {
      if (binding instanceof Existing existing) {
        if (existing.stream().isOlderThan(original)) {
          return start;
        } else if (existing.stream().hasSameCluster(original)) {
          mayReplace = true;
          replaced = null;
        } else if (mayReplace && replaced == null) {
          replaced = existing;
        }
      }
      start = binding.deliveredBounds();
    }
    // The original was the name's first stream in its cluster.
    return replaced == null ? Bounds.NONE : replaced.startBounds();
  }

  private @Nullable Binding getLatest() {
    return bindings.isEmpty() ? null : bindings.getFirst();
  }

  private Stream<Existing> listStreams() {
    return bindings.stream().filter(Existing.class::isInstance).map(Existing.class::cast);
  }

  private BindingHistory withoutLatestUnknown() {
    return getLatest() instanceof Unknown
        ? new BindingHistory(bindings.stream().skip(1).toList())
        : this;
  }

  private BindingHistory withBinding(Binding binding) {
    return new BindingHistory(
        Stream.concat(Stream.of(binding), bindings.stream()).limit(MAX_BINDING_COUNT).toList());
  }
}
