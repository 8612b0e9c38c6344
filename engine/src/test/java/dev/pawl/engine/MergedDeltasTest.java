package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.protocol.PartitionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Checks entries in which a key has several messages. */
class MergedDeltasTest {
  private static final List<String> KEYS = List.of("a", "b", "c");
  private static final List<String> OTHER_SCRIPTS =
      List.of(
          "emit x",
          "write 0 trapped; trap no",
          "append z",
          "size 24",
          "random",
          "timer 1 90000",
          "cancel 1",
          "size 0");

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void messagesThatChangeTheSameBytesTakeOneCheckpointAndReplayOneByOne() {
    fixture.send(1, "k", "size 4");
    fixture.replica.historyStartIndex = fixture.replica.log.size() + 1L;
    List.of("aa", "bb", "cc").forEach(text -> fixture.submit(1, "k", "write 1 " + text));
    fixture.runTurns(1);

    List<RecordType> types = new ArrayList<>();
    for (RecordCursor cursor = new RecordCursor().openEntry(fixture.replica.log.getLast());
        cursor.advance(); ) {
      types.add(cursor.getType());
    }
    assertThat(types)
        .containsExactly(
            RecordType.SUBJECT, RecordType.CHECKPOINT, RecordType.MARK, RecordType.ADD_TOTALS);
    fixture.restart();
    assertThat(fixture.getState("k")).isEqualTo("\0cc\0");
    var replay = fixture.call(new PartitionRequest.ReplayInstance(1, "m", "k"));
    assertThat(replay.isMatch()).isTrue();
    assertThat(replay.steps()).hasSize(3);
  }

  @Test
  void leaderFollowerAndReplayAgreeWithOneMessagePerEntry() {
    Random random = new Random(1);
    PartitionFixture unmerged = new PartitionFixture(1 << 20);
    List.of(fixture, unmerged)
        .forEach(each -> each.changeCatalog(catalog -> catalog.addModule(1, "second")));
    for (int round = 0; round < 60; round++) {
      for (int count = 0; count < 100 + KEYS.size(); count++) {
        boolean isRandom = count < 100;
        int streamId = isRandom && random.nextInt(8) == 0 ? 2 : 1;
        String key = KEYS.get(isRandom ? random.nextInt(KEYS.size()) : count - 100);
        String script =
            "size 24; write %d %d"
                .formatted(random.nextInt(8) == 0 ? 9 : 0, 10 + random.nextInt(90));
        if (isRandom && random.nextInt(6) == 0) {
          script += ";" + OTHER_SCRIPTS.get(random.nextInt(OTHER_SCRIPTS.size()));
        }
        fixture.submit(streamId, key, script);
        unmerged.send(streamId, key, script);
        if (random.nextInt(300) == 0) {
          fixture.flush();
        }
      }
      fixture.runTurns(1);
      assertSameInstances(unmerged);
      fixture.restart();
      assertSameInstances(unmerged);
    }
  }

  private void assertSameInstances(PartitionFixture expected) {
    for (String key : KEYS) {
      for (String module : List.of("m", "second")) {
        var request = new PartitionRequest.GetInstance(1, module, key);
        assertThat(fixture.call(request).state()).isEqualTo(expected.call(request).state());
        assertThat(fixture.call(request).timers()).isEqualTo(expected.call(request).timers());
        assertThat(fixture.call(new PartitionRequest.ReplayInstance(1, module, key)).isMatch())
            .isTrue();
      }
    }
  }
}
