package dev.pawl.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class EntryFormatTest {
  private static final long TIME_MILLIS = 1_000;
  private static final Slice KEY = Slice.of(new byte[] {1, 2, 3});
  private static final Slice INPUT = Slice.of(new byte[] {4, 5});

  private final Random random = new Random(1);
  private final EntryWriter writer = new EntryWriter();
  private final Deque<LogRecord> writtenRecords = new ArrayDeque<>();

  @Test
  void omittedFieldsAreReadBackInEachEntryAlone() {
    RecordCursor cursor = new RecordCursor();
    for (int round = 0; round < 500; round++) {
      writer.open(new EntryHeader(0, TIME_MILLIS, 0, 1));
      List<List<Object>> expected = new ArrayList<>();
      for (int count = random.nextInt(12); count >= 0; count--) {
        expected.add(
            switch (random.nextInt(3)) {
              case 0 -> writeRandomSubject();
              case 1 -> writeRandomCheckpoint();
              default -> writeRandomStreamRecord();
            });
      }
      byte[] entry = writer.close();

      List<List<Object>> actual = new ArrayList<>();
      cursor.openEntry(entry);
      InputCursor inputs = new InputCursor(entry);
      while (cursor.advance()) {
        assertThat(writtenRecords.remove())
            .usingRecursiveComparison()
            .ignoringFields("reader", "key", "effects", "header")
            .isEqualTo(cursor);
        inputs.follow(cursor);
        actual.add(listFields(cursor, inputs));
      }
      assertThat(actual).isEqualTo(expected);
    }
  }

  @Test
  void consecutiveMarksOfASourceTakeOneRecordBeforeTheNextStreamRecord() {
    writer.open(new EntryHeader(0, TIME_MILLIS, 0, 1));
    writer.writeMark(1, 2, -7, 10, 8);
    writer.writeMark(1, 2, -7, 11, 9);
    writer.writeMark(1, 3, -7, 12, 9);
    writer.writeMark(1, 3, -5, 13, 0);
    writer.writeStreamRecord(RecordType.OPEN_SOURCE, 1, 3, -5, 99);
    writer.writeMark(1, 3, -5, Long.MAX_VALUE, 0);
    byte[] entry = writer.close();

    List<List<Object>> actual = new ArrayList<>();
    for (RecordCursor cursor = new RecordCursor().openEntry(entry); cursor.advance(); ) {
      actual.add(listFields(cursor, new InputCursor(entry)));
    }
    assertThat(actual)
        .containsExactly(
            List.of(1, 2, -7L, 11L, 9),
            List.of(1, 3, -7L, 12L, 9),
            List.of(1, 3, -5L, 13L, 0),
            List.of(1, 3, -5L, 99L),
            List.of(1, 3, -5L, Long.MAX_VALUE, 0));
  }

  @ParameterizedTest
  @EnumSource(names = "MARK", mode = EnumSource.Mode.EXCLUDE)
  void everyTypeIsReadBackWithItsPositionStep(RecordType type) {
    writer.open(new EntryHeader(0, TIME_MILLIS, 0, 1));
    writer.advancePosition().writeStreamRecord(type, 0, 0, 0, 0);
    // Padding, since other types have longer fields than a stream record.
    writer.writeStreamRecord(RecordType.SUBJECT, 0, 0, 0, 0);
    writer.writeChangeResult(0, new byte[100]);

    RecordCursor cursor = new RecordCursor().openEntry(writer.close());

    assertThat(cursor.advance()).isTrue();
    assertThat(cursor.getType()).isEqualTo(type);
    assertThat(cursor.getPositionStep()).isEqualTo(1);
  }

  private List<Object> writeRandomSubject() {
    int tenantId = pickSmallValue();
    int streamId = pickSmallValue();
    keepCopy(writer.writeSubject(tenantId, streamId, KEY, INPUT));
    return List.of(tenantId, streamId, KEY.decodeText());
  }

  private void keepCopy(LogRecord record) {
    writtenRecords.add(new LogRecord());
    writtenRecords.getLast().copyFrom(record);
  }

  private List<Object> writeRandomCheckpoint() {
    int moduleId = pickSmallValue();
    int version = pickSmallValue();
    int argument = -pickSmallValue();
    Callback callback = random.nextBoolean() ? Callback.MESSAGE : Callback.TIMER;
    boolean isTrapped = random.nextBoolean();
    long timeMillis = TIME_MILLIS - pickSmallValue();
    byte[] seed =
        new byte[List.of(0, 0, Long.BYTES, Invocation.SECURE_SEED_BYTES).get(random.nextInt(4))];
    random.nextBytes(seed);
    long positionStep = random.nextInt(3);
    Invocation invocation =
        new Invocation()
            .setEvent(callback, argument, KEY)
            .setRecordedValues(version, timeMillis, seed);
    for (int count = 0; count < positionStep; count++) {
      writer.advancePosition();
    }
    keepCopy(
        writer.writeCheckpoint(
            new Checkpoint().open(moduleId, 5, invocation).setOutcome(isTrapped, seed)));
    return List.of(
        moduleId,
        version,
        argument,
        callback,
        isTrapped,
        timeMillis,
        HexFormat.of().formatHex(seed),
        positionStep);
  }

  private List<Object> writeRandomStreamRecord() {
    int tenantId = pickSmallValue();
    int streamId = pickSmallValue();
    long id = pickSmallValue();
    long value = pickSmallValue();
    keepCopy(writer.writeStreamRecord(RecordType.COMMIT_CURSOR, tenantId, streamId, id, value));
    return List.of(tenantId, streamId, id, value);
  }

  /** So few values that fields often repeat. */
  private int pickSmallValue() {
    return random.nextInt(2);
  }

  private static List<Object> listFields(RecordCursor record, InputCursor inputs) {
    return switch (record.getType()) {
      case SUBJECT ->
          List.of(record.getTenantId(), record.getStreamId(), record.getKey().decodeText());
      case MARK ->
          List.of(
              record.getTenantId(),
              record.getStreamId(),
              record.getId(),
              record.getValue(),
              record.getChecksum());
      case CHECKPOINT ->
          List.of(
              record.getModuleId(),
              record.getModuleVersion(),
              record.getArgument(),
              record.getCallback(),
              record.isTrapped(),
              record.getCallbackTimeMillis(),
              HexFormat.of().formatHex(inputs.copyInvocation(record).getRecordedSeed()),
              record.getPositionStep());
      default ->
          List.of(record.getTenantId(), record.getStreamId(), record.getId(), record.getValue());
    };
  }
}
