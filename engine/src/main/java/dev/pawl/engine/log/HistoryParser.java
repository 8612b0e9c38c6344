package dev.pawl.engine.log;

import dev.pawl.engine.log.HistoryEvent.Image;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryEvent.TimerTrap;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.sandbox.api.Callback;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Extracts the {@link HistoryEvent}s of some of a module's instances from log entries, or from
 * their {@link TenantExtracts}. It is thread-safe if {@code keyFilter} is.
 */
public record HistoryParser(int streamId, int moduleId, Predicate<String> keyFilter) {
  /** Returns the time of an entry or extract. It never falls from one entry to the next. */
  public static long readTimeMillis(byte[] stored) {
    return RecordCursor.readHeader(unwrapEntry(stored)).timeMillis();
  }

  /** Returns whether an entry or extract is of the first entry of its partition. */
  public static boolean isFirstEntry(byte[] stored) {
    return RecordCursor.readHeader(unwrapEntry(stored)).startPosition() == 0;
  }

  private static byte[] unwrapEntry(byte[] stored) {
    return Format1Entry.translate(TenantExtracts.unwrapEntry(stored), 0);
  }

  /** Passes the key of each of the entry's selected checkpoints. */
  public void visitCallbackKeys(byte[] stored, Consumer<String> visitor) {
    for (RecordCursor record = new RecordCursor().openEntry(unwrapEntry(stored));
        record.advance(); ) {
      if (record.getType() == RecordType.CHECKPOINT && isSelected(record)) {
        visitor.accept(record.getKey().decodeText());
      }
    }
  }

  /**
   * Returns the events of the entry at {@code entryIndex}, in order. They share no memory with it.
   */
  public List<HistoryEvent> parseEntry(long entryIndex, byte[] stored, boolean hasInputs) {
    return parseEntry(entryIndex, stored, hasInputs, _ -> {});
  }

  /** Also passes the entry's holds, of any stream, to {@code noteVisitor}. */
  public List<HistoryEvent> parseEntry(
      long entryIndex, byte[] stored, boolean hasInputs, Consumer<RecordCursor> noteVisitor) {
    List<HistoryEvent> events = new ArrayList<>();
    WireReader extract = new WireReader(stored);
    boolean isExtract = (byte) extract.readByte() == TenantExtracts.FORMAT;
    WireReader recordIndexes = new WireReader(isExtract ? extract.readSized() : Bytes.EMPTY);
    byte[] entry = isExtract ? extract.readSized() : Format1Entry.translate(stored, 0);
    if (hasInputs
        && CompressedInputs.isCompressed(entry)
        && !RecordCursor.hasRecord(entry, it -> isNote(it) || isSelected(it))) {
      return events;
    }
    RecordCursor record = new RecordCursor().openEntry(entry);
    InputCursor inputs = hasInputs ? new InputCursor(entry) : null;
    Image replaced = null;
    RebuildNote note = null;
    for (int recordCount = 0; record.advance(); recordCount++) {
      int recordIndex = isExtract ? recordIndexes.readCount() : recordCount;
      if (inputs != null) {
        inputs.follow(record);
      }
      if (isNote(record)) {
        noteVisitor.accept(record);
      }
      if (!isSelected(record)) {
        continue;
      } else if (record.getType() == RecordType.NOTE_REPLACED && record.isRebuild()) {
        note = RebuildNote.decode(readImage(record).state());
        continue;
      }
      String key = record.getKey().decodeText();
      Location location = new Location(entryIndex, recordIndex);
      if (isStart(record)) {
        events.add(readStart(key, location, record, replaced, note));
        note = null;
      }
      replaced = record.getType() == RecordType.NOTE_REPLACED ? readImage(record) : null;
      if (record.getType() == RecordType.CHECKPOINT && inputs != null) {
        Invocation invocation = inputs.copyInvocation(record);
        for (Invocation next : inputs.copyMergedInvocations(record)) {
          events.add(new RecordedCallback(key, location, invocation, false, Bytes.EMPTY));
          invocation = next;
        }
        byte[] effects = record.getEffects().toByteArray();
        events.add(new RecordedCallback(key, location, invocation, record.isTrapped(), effects));
      } else if (record.getType() == RecordType.CHECKPOINT) {
        events.add(
            new MissingInput(
                key,
                location,
                record.isTrapped() && record.getCallback() == Callback.TIMER
                    ? new TimerTrap(record.getArgument(), record.getCallbackTimeMillis())
                    : null,
                record.getModuleVersion(),
                record.getCallback() == Callback.UPGRADE ? record.getArgument() : null,
                record.getEffects().toByteArray()));
      }
    }
    return events;
  }

  private static boolean isNote(RecordCursor record) {
    return record.getType() == RecordType.NOTE_HOLD;
  }

  private boolean isSelected(RecordCursor record) {
    return hasEvents(record)
        && (record.getType() == RecordType.ERASE_KEY
            ? record.getStreamId() == streamId
            : record.getModuleId() == moduleId)
        && keyFilter.test(record.getKey().decodeText());
  }

  static boolean hasEvents(RecordCursor record) {
    return record.getType() == RecordType.CHECKPOINT
        || record.getType() == RecordType.NOTE_REPLACED
        || isStart(record);
  }

  private static boolean isStart(RecordCursor record) {
    return switch (record.getType()) {
      case PUT, RESET, DELETE, ERASE_KEY -> true;
      case CHECKPOINT -> record.getGeneration() == 0;
      default -> false;
    };
  }

  private static Start readStart(
      String key,
      Location location,
      RecordCursor record,
      @Nullable Image noted,
      @Nullable RebuildNote note) {
    boolean wasAbsent = record.getGeneration() == 0;
    Origin origin =
        switch (record.getType()) {
          case CHECKPOINT -> Origin.CREATION;
          case ERASE_KEY -> Origin.ERASURE;
          case PUT ->
              !record.isRebuild()
                  ? Origin.PUT
                  : wasAbsent && noted == null ? Origin.RESTORE : Origin.REBUILD;
          default -> Origin.RESET;
        };
    Image image = record.getType() == RecordType.PUT ? readImage(record) : Image.ABSENT;
    return new Start(
        key,
        location,
        origin,
        origin == Origin.ERASURE ? 0 : record.getModuleVersion(),
        record.getHeader().timeMillis(),
        image.state(),
        image.timers(),
        wasAbsent && (origin == Origin.CREATION || origin == Origin.PUT) ? Image.ABSENT : noted,
        note);
  }

  private static Image readImage(RecordCursor record) {
    byte[] effects = record.getEffects().toByteArray();
    WireReader reader = new WireReader(effects);
    byte[] state = reader.readSized();
    byte[] timers = Arrays.copyOfRange(effects, reader.getPosition(), effects.length);
    return new Image(record.getModuleVersion(), state, timers);
  }
}
