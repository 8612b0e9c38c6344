package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a source's messages have the same results in one frame as in one frame each. */
class SuccessorsTest {
  private static final List<String> KEYS = List.of("a", "b", "c", "d");
  private static final List<String> RARE_SCRIPTS =
      List.of(
          "emit x",
          "write 0 xx; trap no",
          "append z",
          "timer 1 90000",
          "cancel 1",
          "write 3 slow; burn 400000",
          "write 5 large; log " + "x".repeat(60_000));

  private final PartitionFixture batched = new PartitionFixture(1 << 20);
  private final PartitionFixture single = new PartitionFixture(1 << 20);

  private record Message(long previousSequence, long sequence, String key, String script) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void outcomesStatesAndMarksMatchThoseOfSingleMessages(int seed) {
    Random random = new Random(seed);
    for (PartitionFixture fixture : List.of(batched, single)) {
      if (seed % 2 == 0) {
        fixture.changeCatalog(catalog -> catalog.addModule(1, "second"));
      }
      KEYS.forEach(key -> fixture.send(1, key, "size 24"));
    }
    long markedSequence = KEYS.size() - 1L;
    for (int round = 0; round < 40; round++) {
      List<Message> messages = createMessages(random, markedSequence - random.nextInt(3));
      List<String> expectedOutcomes = new ArrayList<>();
      for (Message message : messages) {
        expectedOutcomes.addAll(sendFrame(single, List.of(message)));
        if (expectedOutcomes.getLast().equals("APPLIED")) {
          markedSequence = message.sequence();
        }
      }
      assertThat(sendFrame(batched, messages)).isEqualTo(expectedOutcomes);
      assertSameInstances();
      if (random.nextInt(3) == 0) {
        batched.flush();
      }
      if (random.nextBoolean()) {
        batched.restart();
        assertSameInstances();
      }
    }
    assertThat(markedSequence).isGreaterThan(1_000);
  }

  /** A sequence always has the same script, so that a resend is a duplicate. */
  private static List<Message> createMessages(Random random, long previousSequence) {
    List<Message> messages = new ArrayList<>();
    for (long sequence = previousSequence + 1; messages.size() < 150; sequence++) {
      Random content = new Random(sequence * 1_000_003);
      String script =
          content.nextInt(12) == 0
              ? RARE_SCRIPTS.get(content.nextInt(RARE_SCRIPTS.size()))
              : "write 0 " + content.nextInt(10, 100);
      String key = KEYS.get(random.nextInt(KEYS.size()));
      Message next = new Message(sequence - 1, sequence, key, script);
      switch (random.nextInt(500)) {
        case 0 -> messages.add(new Message(sequence - 2, sequence, key, script));
        case 1 ->
            messages.add(
                new Message(sequence - 1, sequence, "k".repeat(Limits.MAX_KEY_BYTES + 1), script));
        case 2, 3 -> messages.addAll(List.of(next, new Message(sequence, sequence, key, script)));
        case 4, 5 -> messages.addAll(List.of(next, next));
        default -> messages.add(next);
      }
    }
    return messages;
  }

  /** Returns each message's outcome, or the code of its rejection. */
  private static List<String> sendFrame(PartitionFixture fixture, List<Message> messages) {
    WireWriter frame = Frames.writeHeader(new WireWriter(), Frames.SEND, 1, 1);
    for (Message message : messages) {
      MessageCursor.writeHeader(
              frame,
              1,
              PartitionFixture.SOURCE_ID,
              0,
              message.previousSequence(),
              message.sequence(),
              message.script().hashCode())
          .writeString(message.key())
          .writeString(message.script());
    }
    OutcomeRecorder recorder = new OutcomeRecorder(new TreeMap<>());
    fixture.engine.onClientFrame(recorder, frame.toByteArray());
    for (int turn = 0; turn < 1_000 && recorder.outcomes().size() < messages.size(); turn++) {
      fixture.runTurns(1);
    }
    return List.copyOf(recorder.outcomes().values());
  }

  private void assertSameInstances() {
    for (String key : KEYS) {
      assertThat(batched.getState(key)).isEqualTo(single.getState(key));
      assertThat(batched.getInstance(key).timers()).isEqualTo(single.getInstance(key).timers());
    }
    assertThat(batched.call(new PartitionRequest.ReplayInstance(1, "m", "a")).isMatch()).isTrue();
    assertThat(batched.readOutputs()).isEqualTo(single.readOutputs());
  }

  private record OutcomeRecorder(Map<Integer, String> outcomes) implements ClientSession {
    @Override
    public Principal getPrincipal() {
      return Principal.OPERATOR;
    }

    @Override
    public void send(byte[] frame) {
      SendResults.read(
          frame,
          (start, count, outcome, rejection) -> {
            for (int ordinal = start; ordinal < start + count; ordinal++) {
              String text = rejection == null ? outcome.name() : rejection.code().name();
              assertThat(outcomes.put(ordinal, text)).isNull();
            }
          });
    }

    @Override
    public boolean isOpen() {
      return true;
    }
  }
}
