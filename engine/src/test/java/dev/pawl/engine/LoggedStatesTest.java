package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.log.CompressedInputs;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.replication.StateMachine;
import dev.pawl.storage.WriteBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoggedStatesTest {
  private static final int STATE_BYTES = 5_000;

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  private static String createRewrite(char letter, int sizeBytes) {
    return "size " + sizeBytes + "; write 0 " + String.valueOf(letter).repeat(sizeBytes);
  }

  @Test
  void rewrittenStateReachesTheStoreOnlyWhenItsEntryMustGo() {
    fixture.replica.minReferencedIndex = 1;
    fixture.send(1, "k", createRewrite('a', STATE_BYTES));
    fixture.send(1, "k", createRewrite('b', STATE_BYTES) + "; timer 1 9000");
    fixture.flush();
    fixture.restart();
    fixture.flush();

    assertThat(fixture.replica.writtenBytes).isLessThan(STATE_BYTES / 5);
    assertThat(fixture.getState("k")).isEqualTo("b".repeat(STATE_BYTES));
    assertThat(fixture.getInstance("k").timers()).hasSize(1);

    fixture.replica.minReferencedIndex = fixture.partition.getFirstReferencedIndex() + 1;
    fixture.flush();
    assertThat(fixture.partition.getFirstReferencedIndex()).isEqualTo(StateMachine.NO_REFERENCES);
    assertThat(fixture.partition.getReferableBytes()).isZero();
    fixture.restart();
    assertThat(fixture.getState("k")).isEqualTo("b".repeat(STATE_BYTES));
  }

  @Test
  void rewritesOfOneEntryShareAFullState() {
    fixture.send(1, "k", createRewrite('a', STATE_BYTES));
    fixture.submit(1, "k", createRewrite('b', STATE_BYTES));
    fixture.await(fixture.submit(1, "k", createRewrite('c', STATE_BYTES)));

    assertThat(RecordCursor.getRecordsEnd(fixture.replica.log.getLast()))
        .isBetween(STATE_BYTES, STATE_BYTES + 200);
    assertThat(CompressedInputs.decompressEntry(fixture.replica.log.getLast()))
        .hasSizeGreaterThan(3 * STATE_BYTES);
    fixture.restart();
    assertThat(fixture.getState("k")).isEqualTo("c".repeat(STATE_BYTES));
    assertThat(replay()).extracting(Replay::isMatch, Replay::stepCount).containsExactly(true, 3L);
  }

  @Test
  void replayWithoutTheCreationStartsAtTheOldestFullState() {
    fixture.send(1, "k", createRewrite('a', STATE_BYTES));
    fixture.replica.historyStartIndex = fixture.replica.log.size() + 1L;
    fixture.send(1, "k", createRewrite('b', STATE_BYTES) + "; timer 1 9000");
    assertThat(fixture.getError(new ReplayInstance(1, "m", "k")))
        .isEqualTo(ErrorCode.HISTORY_EXPIRED);

    fixture.send(1, "k", "append x; timer 2 9000");
    fixture.send(1, "k", createRewrite('c', STATE_BYTES + 10) + "; emit y");

    assertThat(replay()).extracting(Replay::isMatch, Replay::stepCount).containsExactly(true, 2L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void statesSurviveAnyMixOfChangesFlushesAndRestarts(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, String> statesByKey = new HashMap<>();
    int referringFlushCount = 0;
    for (int step = 0; step < 300; step++) {
      fixture.replica.minReferencedIndex =
          Math.max(1, fixture.replica.log.size() - random.nextLong(20));
      WriteBatch batch = fixture.beginFlush();
      for (int count = random.nextInt(4); count > 0; count--) {
        changeRandomKey(random, statesByKey);
      }
      fixture.finishFlush(batch);
      referringFlushCount +=
          fixture.partition.getFirstReferencedIndex() == StateMachine.NO_REFERENCES ? 0 : 1;
      if (random.nextInt(4) == 0) {
        fixture.restart();
        statesByKey.forEach((key, state) -> assertThat(fixture.getState(key)).isEqualTo(state));
      }
    }
    statesByKey
        .keySet()
        .forEach(key -> fixture.call(new ChangeInstance(1, "m", key, Change.DELETE, null)));
    fixture.flush();

    assertThat(referringFlushCount).isGreaterThan(50);
    assertThat(fixture.replica.rows.keySet()).noneMatch(rowKey -> "ipl".indexOf(rowKey[0]) >= 0);
  }

  private void changeRandomKey(SplittableRandom random, Map<String, String> statesByKey) {
    String key = "k" + random.nextInt(6);
    int choice = random.nextInt(10);
    if (choice == 0 && statesByKey.remove(key) != null) {
      fixture.call(new ChangeInstance(1, "m", key, Change.DELETE, null));
    } else if (choice == 1 && statesByKey.containsKey(key)) {
      fixture.send(1, key, "write 0 _");
      statesByKey.put(key, "_" + statesByKey.get(key).substring(1));
    } else {
      char letter = (char) random.nextInt('a', 'z');
      int sizeBytes = choice < 5 ? random.nextInt(3_900, 4_300) : 4_100;
      fixture.send(1, key, createRewrite(letter, sizeBytes));
      statesByKey.put(key, String.valueOf(letter).repeat(sizeBytes));
    }
  }

  private Replay replay() {
    return fixture.call(new ReplayInstance(1, "m", "k"));
  }
}
