package dev.pawl.control.recovery;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.EpochStart;
import dev.pawl.protocol.NodeRequest.ApplyOverride;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.node.FormatVersions;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.Storage;
import java.util.List;
import java.util.stream.Stream;

/**
 * What this node remembers of the operator's overrides, whether or not one of its groups needed
 * them. It is the hard state of a log that has no entries. Only the control loop calls it.
 */
public final class OverrideStore {
  private static final int LOG_ID = Integer.MAX_VALUE - 2;
  private static final int FORMAT_VERSION = 2;

  /**
   * What is stored.
   *
   * @param catalogEpoch that of the newest catalog that this node has used, once it has
   *     incarnations
   * @param highestId that of the same catalog
   */
  private record Stored(
      long historyEpoch,
      int idFloor,
      long acceptedLossEpoch,
      List<Integer> givenUpNodeIds,
      long catalogEpoch,
      int highestId) {}

  private final Storage storage;
  private final GroupLog log;
  private Stored stored = new Stored(0, 0, 0, List.of(), 0, 0);

  public OverrideStore(Storage storage) {
    this.storage = storage;
    log = storage.openLog(LOG_ID);
    if (log.getHardState().length > 0) {
      WireReader reader = new WireReader(log.getHardState());
      FormatVersions.requireSupported("the record of overrides", reader.readByte(), FORMAT_VERSION);
      stored = RecordCodec.read(reader, Stored.class);
    }
  }

  /** Returns the highest history epoch of an override, or 0. */
  public long getHistoryEpoch() {
    return stored.historyEpoch();
  }

  /** Returns the id above which the catalog allocates if it enters that epoch, or 0. */
  public int getIdFloor() {
    return stored.idFloor();
  }

  /** Returns the history epoch of the last override that accepted a loss of data, or 0. */
  public long getAcceptedLossEpoch() {
    return stored.acceptedLossEpoch();
  }

  /** Returns the nodes whose earlier data an operator has given up. */
  public List<Integer> getGivenUpNodeIds() {
    return stored.givenUpNodeIds();
  }

  void save(ApplyOverride override, Runnable onDurable) {
    long acceptedLossEpoch = override.lostNodeIds().isEmpty() ? 0 : override.historyEpoch();
    stored =
        new Stored(
            Math.max(override.historyEpoch(), stored.historyEpoch()),
            Math.max(override.idFloor(), stored.idFloor()),
            Math.max(acceptedLossEpoch, stored.acceptedLossEpoch()),
            Stream.concat(stored.givenUpNodeIds().stream(), override.lostNodeIds().stream())
                .distinct()
                .toList(),
            stored.catalogEpoch(),
            stored.highestId());
    write(onDurable);
  }

  /**
   * Notes the ids of a catalog that the node's partitions are about to use. It throws {@link
   * IllegalStateException}, which stops the node, if they may hold data under ids that a sibling
   * {@link Incarnation} has allocated, and that {@code catalog} gives to other objects.
   */
  public void onCatalog(Catalog catalog) {
    long epoch = EpochStart.getEpochOfVersion(catalog.getVersion());
    int highestId = catalog.getCounters().getHighestId();
    for (Incarnation incarnation : catalog.getIncarnations()) {
      if (incarnation.hasForgotten(stored.catalogEpoch())
          && incarnation.idFloor() < stored.highestId()) {
        throw new IllegalStateException(
            ("this node's data is of history epoch %d, which the cluster has given up in an accepted loss, and the ids from %d to %d"
                    + " now belong to other objects; move the data directory elsewhere, and start the node with an empty one")
                .formatted(stored.catalogEpoch(), incarnation.idFloor() + 1, stored.highestId()));
      }
    }
    if (!catalog.getIncarnations().isEmpty()
        && (epoch > stored.catalogEpoch()
            || (epoch == stored.catalogEpoch() && highestId > stored.highestId()))) {
      stored =
          new Stored(
              stored.historyEpoch(),
              stored.idFloor(),
              stored.acceptedLossEpoch(),
              stored.givenUpNodeIds(),
              epoch,
              highestId);
      write(() -> {});
    }
  }

  private void write(Runnable onDurable) {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    RecordCodec.write(writer, Stored.class, stored);
    log.saveHardState(writer.toByteArray());
    storage.sync(onDurable);
  }
}
