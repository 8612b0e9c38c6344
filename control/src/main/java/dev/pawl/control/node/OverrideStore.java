package dev.pawl.control.node;

import dev.pawl.protocol.FormatVersions;
import dev.pawl.protocol.NodeRequest.ApplyOverride;
import dev.pawl.protocol.RecordCodec;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.Storage;

/**
 * What this node remembers of the operator's overrides, whether or not one of its groups needed
 * them. It is the hard state of a log that has no entries. Only the control loop calls it.
 */
public final class OverrideStore {
  private static final int LOG_ID = Integer.MAX_VALUE - 2;
  private static final int FORMAT_VERSION = 2;

  private record Stored(
      long historyEpoch, int idFloor, long acceptedLossEpoch, boolean isDataGivenUp) {}

  private final Storage storage;
  private final GroupLog log;
  private Stored stored = new Stored(0, 0, 0, false);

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

  /** Returns whether an operator has accepted the loss of this node's earlier data. */
  public boolean isDataGivenUp() {
    return stored.isDataGivenUp();
  }

  void save(ApplyOverride override, int nodeId, Runnable onDurable) {
    long acceptedLossEpoch = override.lostNodeIds().isEmpty() ? 0 : override.historyEpoch();
    stored =
        new Stored(
            Math.max(override.historyEpoch(), stored.historyEpoch()),
            Math.max(override.idFloor(), stored.idFloor()),
            Math.max(acceptedLossEpoch, stored.acceptedLossEpoch()),
            override.lostNodeIds().contains(nodeId) || stored.isDataGivenUp());
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    RecordCodec.write(writer, Stored.class, stored);
    log.saveHardState(writer.toByteArray());
    storage.sync(onDurable);
  }
}
