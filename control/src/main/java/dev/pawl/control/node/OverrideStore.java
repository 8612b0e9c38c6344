package dev.pawl.control.node;

import dev.pawl.protocol.FormatVersions;
import dev.pawl.protocol.NodeRequest.ApplyOverride;
import dev.pawl.protocol.RecordCodec;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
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

  private record Stored(
      long historyEpoch, int idFloor, long acceptedLossEpoch, List<Integer> givenUpNodeIds) {}

  private final Storage storage;
  private final GroupLog log;
  private Stored stored = new Stored(0, 0, 0, List.of());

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
  long getHistoryEpoch() {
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
  List<Integer> getGivenUpNodeIds() {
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
                .toList());
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    RecordCodec.write(writer, Stored.class, stored);
    log.saveHardState(writer.toByteArray());
    storage.sync(onDurable);
  }
}
