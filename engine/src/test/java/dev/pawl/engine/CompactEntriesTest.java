package dev.pawl.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import dev.pawl.engine.log.HistoryParser;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.TenantExtracts;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries with compressed inputs and with edit deltas. */
class CompactEntriesTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  /** Between slides, a key's messages are merged, overwrite its state, set timers or trap. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderFollowerAndReplayAgreeOnWindowsThatSlide(boolean isCreationExpired) {
    Random random = new Random(1);
    Map<String, String> statesByKey = new HashMap<>();
    for (int round = 0; round < 40; round++) {
      for (int count = 0; count < 12; count++) {
        String key = "k" + random.nextInt(3);
        int firstIndex = random.nextInt(10) == 0 ? random.nextInt(9_000) : random.nextInt(3);
        String window = formatWindow(firstIndex, 148 + random.nextInt(2) * random.nextInt(400));
        String suffix =
            List.of("", "", "", "", ";timer 1 90000", ";trap no").get(random.nextInt(6));
        fixture.submit(1, key, formatScript(window) + suffix);
        if (!suffix.contains("trap")) {
          statesByKey.put(key, window);
        }
      }
      fixture.advanceMillis(100);
      if (round == 3 && isCreationExpired) {
        fixture.replica.historyStartIndex = fixture.replica.log.size() + 1L;
      }
      if (random.nextInt(3) == 0) {
        fixture.flush();
      }
      statesByKey.forEach((key, state) -> assertThat(fixture.getState(key)).isEqualTo(state));
      fixture.restart();
      statesByKey.forEach((key, state) -> assertThat(fixture.getState(key)).isEqualTo(state));
    }

    for (String key : statesByKey.keySet()) {
      var replay = fixture.call(new ReplayInstance(1, "m", key));
      assertThat(replay.isMatch()).isTrue();
      assertThat(replay.steps()).hasSizeGreaterThan(50);
    }
  }

  @Test
  void entryShrinksOnlyFromClusterVersion4() {
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(3));
    int stateBytes = formatWindow(0, 300).length();
    fixture.send(1, "k", formatScript(formatWindow(0, 300)));
    fixture.send(1, "k", formatScript(formatWindow(1, 300)));
    byte[] oldEntry = fixture.replica.log.getLast();
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(4));
    fixture.send(1, "k", formatScript(formatWindow(2, 300)));
    byte[] newEntry = fixture.replica.log.getLast();

    assertThat(oldEntry[0]).as("format version").isEqualTo((byte) 2);
    assertThat(RecordCursor.getRecordsEnd(oldEntry)).isGreaterThan(stateBytes);
    assertThat(RecordCursor.getRecordsEnd(newEntry)).isLessThan(150);
    assertThat(newEntry.length).isLessThan(stateBytes * 3 / 4);
  }

  @Test
  void compressionResumesAfterInputsThatDoNotShrink() {
    Random random = new Random(1);
    List<Byte> formatVersions = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      String text =
          index < 4
              ? random.ints(2_000, '@', 128).mapToObj(Character::toString).collect(joining())
              : "x".repeat(2_000);
      fixture.advanceMillis(10);
      fixture.send(1, "k", "log " + text);
      formatVersions.add(fixture.replica.log.getLast()[0]);
    }

    assertThat(formatVersions.subList(0, 4)).containsOnly((byte) 2);
    assertThat(formatVersions.subList(6, 12)).containsOnly((byte) 3);
  }

  @Test
  void compressedEntryIsMeasuredAndSplitLikeAPlainOne() {
    PartitionFixture plain = new PartitionFixture(1 << 20);
    plain.changeCatalog(catalog -> catalog.setClusterVersion(3));
    List<List<Object>> results = new ArrayList<>();
    for (PartitionFixture partition : List.of(plain, fixture)) {
      partition.send(1, "k", "size 8");
      for (int index = 0; index < 20; index++) {
        partition.submit(
            1 + index / 10, "k", "size 8; write 0 %d; log %s".formatted(index, "x".repeat(200)));
      }
      partition.runTurns(1);
      byte[] entry = partition.replica.log.getLast();
      assertThat(entry[0]).isEqualTo((byte) (2 + results.size()));
      List<Object> result = new ArrayList<>();
      new TenantExtracts().measureCommand(1, entry, (id, size) -> result.add(List.of(id, size)));
      byte[] extract = new TenantExtracts().splitCommand(1, entry, _ -> true).get(1);
      result.add(new HistoryParser(1, 1, _ -> true).parseEntry(1, extract, true));
      assertThat(result.getLast()).asInstanceOf(LIST).hasSize(10);
      results.add(result);
    }

    assertThat(results.getLast())
        .usingRecursiveComparison()
        .ignoringFieldsMatchingRegexes(".*seed.*")
        .isEqualTo(results.getFirst());
  }

  private static String formatWindow(int firstIndex, int elementCount) {
    return IntStream.range(firstIndex, firstIndex + elementCount)
        .mapToObj(index -> Integer.toString(1_000_000 + index * 7_919 % 1_000_003))
        .collect(joining(","));
  }

  private static String formatScript(String state) {
    return "size " + state.length() + "; write 0 " + state;
  }
}
