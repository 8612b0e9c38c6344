package dev.pawl.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.Callback;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryFormatTest {
  private static final long TIME_MILLIS = 1_000;
  private static final Slice KEY = Slice.of(new byte[] {1, 2, 3});
  private static final Slice INPUT = Slice.of(new byte[] {4, 5});

  private final Random random = new Random(1);
  private final EntryWriter writer = new EntryWriter();

  @Test
  void omittedFieldsAreReadBackInEachEntryAlone() {
    for (int round = 0; round < 500; round++) {
      writer.open(new EntryHeader(0, TIME_MILLIS, 0, 1));
      List<List<Object>> expected = new ArrayList<>();
      for (int count = random.nextInt(12); count >= 0; count--) {
        expected.add(
            switch (random.nextInt(3)) {
              case 0 -> writeRandomMessage();
              case 1 -> writeRandomCheckpoint();
              default -> writeRandomStreamRecord();
            });
      }
      byte[] entry = writer.close();

      List<List<Object>> actual = new ArrayList<>();
      RecordCursor cursor = new RecordCursor().openEntry(entry);
      InputCursor inputs = new InputCursor(entry);
      while (cursor.advance()) {
        inputs.follow(cursor);
        actual.add(listFields(cursor, inputs));
      }
      assertThat(actual).isEqualTo(expected);
    }
  }

  @Test
  void nextMessageOfASourceTakesFourBytesBesidesItsKeyAndInput() {
    writer.open(new EntryHeader(0, TIME_MILLIS, 0, 1));
    writer.writeMessage(300, 300, -7, 1L << 40, 9, KEY, INPUT);
    int sizeBytes = writer.getSizeBytes();

    writer.writeMessage(300, 300, -7, (1L << 40) + 100, 9, KEY, INPUT);

    assertThat(writer.getSizeBytes() - sizeBytes).isEqualTo(4 + 3 + 2);
  }

  private List<Object> writeRandomMessage() {
    int tenantId = pickSmallValue();
    int streamId = pickSmallValue();
    long sourceId = -pickSmallValue();
    long sequence = random.nextBoolean() ? pickSmallValue() : Long.MAX_VALUE - pickSmallValue();
    int checksum = -pickSmallValue();
    writer.writeMessage(tenantId, streamId, sourceId, sequence, checksum, KEY, INPUT);
    return List.of(tenantId, streamId, sourceId, sequence, checksum);
  }

  private List<Object> writeRandomCheckpoint() {
    int moduleId = pickSmallValue();
    int version = pickSmallValue();
    int argument = -pickSmallValue();
    Callback callback = random.nextBoolean() ? Callback.MESSAGE : Callback.TIMER;
    boolean isTrapped = random.nextBoolean();
    long timeMillis = TIME_MILLIS - pickSmallValue();
    long seed = random.nextLong();
    boolean hasUsedSeed = random.nextBoolean();
    long positionStep = random.nextInt(3);
    Invocation invocation =
        new Invocation()
            .setEvent(callback, argument, KEY)
            .setRecordedValues(version, timeMillis, seed);
    for (int count = 0; count < positionStep; count++) {
      writer.advancePosition();
    }
    writer.writeCheckpoint(
        new Checkpoint().open(moduleId, 5, invocation).setOutcome(isTrapped, hasUsedSeed));
    return List.of(
        moduleId,
        version,
        argument,
        callback,
        isTrapped,
        timeMillis,
        hasUsedSeed ? seed : 0,
        positionStep);
  }

  private List<Object> writeRandomStreamRecord() {
    int tenantId = pickSmallValue();
    int streamId = pickSmallValue();
    long id = pickSmallValue();
    long value = pickSmallValue();
    writer.writeStreamRecord(RecordType.COMMIT_CURSOR, tenantId, streamId, id, value);
    return List.of(tenantId, streamId, id, value);
  }

  /** So few values that fields often repeat. */
  private int pickSmallValue() {
    return random.nextInt(2);
  }

  private static List<Object> listFields(RecordCursor record, InputCursor inputs) {
    return switch (record.getType()) {
      case MESSAGE ->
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
              inputs.copyInvocation(record).getSeed(),
              record.getPositionStep());
      default ->
          List.of(record.getTenantId(), record.getStreamId(), record.getId(), record.getValue());
    };
  }
}
