package dev.pawl.control.audit;

import dev.pawl.protocol.CatalogRequest.RecordChange;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.node.FormatVersions;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.Storage;
import java.util.ArrayList;
import java.util.List;

/**
 * The reports of changes that this node has confirmed before the audit log had them. It is the hard
 * state of a log that has no entries. Control loop only.
 */
final class StoredReports {
  private static final int LOG_ID = Integer.MAX_VALUE - 4;
  private static final int FORMAT_VERSION = 1;

  private record Stored(List<RecordChange> reports) {}

  private final Storage storage;
  private final GroupLog log;
  private final List<RecordChange> reports = new ArrayList<>();

  StoredReports(Storage storage) {
    this.storage = storage;
    log = storage.openLog(LOG_ID);
    if (log.getHardState().length > 0) {
      WireReader reader = new WireReader(log.getHardState());
      FormatVersions.requireSupported(
          "the pending audit entries", reader.readByte(), FORMAT_VERSION);
      reports.addAll(RecordCodec.read(reader, Stored.class).reports());
    }
  }

  List<RecordChange> listReports() {
    return List.copyOf(reports);
  }

  void addReport(RecordChange report, Runnable onDurable) {
    if (!reports.contains(report)) {
      reports.add(report);
    }
    writeReports(onDurable);
  }

  void removeReport(RecordChange report) {
    if (reports.remove(report)) {
      writeReports(() -> {});
    }
  }

  private void writeReports(Runnable onDurable) {
    WireWriter writer = new WireWriter().writeByte(FORMAT_VERSION);
    RecordCodec.write(writer, Stored.class, new Stored(reports));
    log.saveHardState(writer.toByteArray());
    storage.sync(onDurable);
  }
}
