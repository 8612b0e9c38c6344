package dev.pawl.engine.log;

import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.sandbox.api.Callback;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Extracts the {@link HistoryEvent}s of some of a module's instances from log entries, or from
 * their {@link TenantExtracts}. It is thread-safe if {@code keyFilter} is.
 */
public record HistoryParser(int moduleId, Predicate<String> keyFilter) {
  /**
   * Returns the events of the entry at {@code entryIndex}, in order. They share no memory with it.
   */
  public List<HistoryEvent> parseEntry(long entryIndex, byte[] stored, boolean hasInputs) {
    List<HistoryEvent> events = new ArrayList<>();
    WireReader extract = new WireReader(stored);
    boolean isExtract = (byte) extract.readByte() == TenantExtracts.FORMAT;
    WireReader recordIndexes = new WireReader(isExtract ? extract.readSized() : Bytes.EMPTY);
    byte[] entry = isExtract ? extract.readSized() : Format1Entry.translate(stored, 0);
    if (CompressedInputs.isCompressed(entry) && !RecordCursor.hasRecord(entry, this::isSelected)) {
      return events;
    }
    RecordCursor record = new RecordCursor().openEntry(entry);
    InputCursor inputs = hasInputs ? new InputCursor(entry) : null;
    for (int recordCount = 0; record.advance(); recordCount++) {
      int recordIndex = isExtract ? recordIndexes.readCount() : recordCount;
      if (inputs != null) {
        inputs.follow(record);
      }
      if (!isSelected(record)) {
        continue;
      }
      String key = record.getKey().decodeText();
      Location location = new Location(entryIndex, recordIndex);
      if (isStart(record)) {
        events.add(readStart(key, location, record));
      }
      if (record.getType() == RecordType.CHECKPOINT && inputs != null) {
        Invocation invocation = inputs.copyInvocation(record);
        for (Invocation next : inputs.copyMergedInvocations(record)) {
          events.add(new RecordedCallback(key, location, invocation, false, Bytes.EMPTY));
          invocation = next;
        }
        byte[] effects = record.getEffects().toByteArray();
        events.add(new RecordedCallback(key, location, invocation, record.isTrapped(), effects));
      } else if (record.getType() == RecordType.CHECKPOINT) {
        events.add(new MissingInput(key, location, findTrappedTimer(record)));
      }
    }
    return events;
  }

  private boolean isSelected(RecordCursor record) {
    return hasEvents(record)
        && record.getModuleId() == moduleId
        && keyFilter.test(record.getKey().decodeText());
  }

  static boolean hasEvents(RecordCursor record) {
    return record.isInstanceRecord()
        && (record.getType() == RecordType.CHECKPOINT || isStart(record));
  }

  private static boolean isStart(RecordCursor record) {
    return record.getType() == RecordType.PUT
        || record.getType() == RecordType.RESET
        || record.getGeneration() == 0;
  }

  private static @Nullable Timer findTrappedTimer(RecordCursor record) {
    if (!record.isTrapped() || record.getCallback() != Callback.TIMER || record.isResubmitted()) {
      return null;
    }
    WireReader effects = new WireReader(record.getEffects().toByteArray());
    Delta.skip(effects);
    return Timers.readRemovedTimer(effects);
  }

  private static Start readStart(String key, Location location, RecordCursor record) {
    int version = record.getModuleVersion();
    long timeMillis = record.getHeader().timeMillis();
    if (record.getType() != RecordType.PUT) {
      return new Start(key, location, Origin.NEW, version, timeMillis, Bytes.EMPTY, Bytes.EMPTY);
    }
    byte[] effects = record.getEffects().toByteArray();
    WireReader reader = new WireReader(effects);
    byte[] state = reader.readSized();
    byte[] timers = Arrays.copyOfRange(effects, reader.getPosition(), effects.length);
    Origin origin =
        !record.isRebuild()
            ? Origin.NEW
            : record.getGeneration() == 0 ? Origin.RESTORE : Origin.REBUILD;
    return new Start(key, location, origin, version, timeMillis, state, timers);
  }
}
