package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.FindConflicts;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.frames.Etag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A conditional write applies exactly if nothing has written its key since the read. */
class EtagTest {
  private static final List<String> KEYS = List.of("a", "b", "c");

  /** {@code writeNumber} is that of the key's last write before the read, or 0 if it was absent. */
  private record Read(String key, String etag, int writeNumber) {}

  private final PartitionFixture fixture = new PartitionFixture(2_000);
  private final Map<String, String> statesByKey = new HashMap<>();
  private final Map<String, Integer> writeNumbersByKey = new HashMap<>();
  private final Map<String, Read> readsByKey = new HashMap<>();
  private int writeCount;
  private int appliedCount;
  private int refusedCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void agreesWithARegisterPerKey(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 1_500; step++) {
      String key = KEYS.get(random.nextInt(KEYS.size()));
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3, 4 -> readKey(key);
        case 5 -> {
          assertThat(fixture.send(1, key, "append m")).isEqualTo("APPLIED");
          recordWrite(key, statesByKey.getOrDefault(key, "") + "m");
        }
        case 6, 7, 8 ->
            putStates(readsByKey.values().stream().filter(_ -> random.nextBoolean()).toList());
        case 9 -> changeInstance(key, random.nextBoolean() ? Change.RESET : Change.EVICT);
        case 10 -> {
          fixture.call(new EraseKey(1, key));
          fixture.advanceMillis(100);
          statesByKey.remove(key);
          writeNumbersByKey.remove(key);
        }
        default -> {
          if (random.nextBoolean()) {
            fixture.flush();
          }
          fixture.restart();
        }
      }
    }
    assertThat(List.of(appliedCount, refusedCount)).allMatch(count -> count > 50);
  }

  private void readKey(String key) {
    if (statesByKey.containsKey(key)) {
      assertThat(fixture.getState(key)).isEqualTo(statesByKey.get(key));
    }
    String etag = statesByKey.containsKey(key) ? fixture.getInstance(key).etag() : Etag.ABSENT;
    readsByKey.put(key, new Read(key, etag, writeNumbersByKey.getOrDefault(key, 0)));
  }

  private void changeInstance(String key, Change change) {
    if (statesByKey.containsKey(key)) {
      fixture.call(new ChangeInstance(1, "m", key, change, null));
      if (change == Change.RESET) {
        recordWrite(key, "");
      }
    }
  }

  /** Every put has the same state, so that only the generation tells two lifetimes apart. */
  private void putStates(List<Read> reads) {
    List<InstanceState> states = new ArrayList<>();
    reads.forEach(read -> states.add(createState(read.key(), read.etag())));
    if (states.isEmpty()) {
      return;
    }
    List<Integer> expected =
        IntStream.range(0, reads.size())
            .filter(index -> isStale(reads.get(index)))
            .boxed()
            .toList();
    assertThat(
            fixture.call(new FindConflicts(1, "m", PartitionRequest.UNCHECKED, states)).indexes())
        .isEqualTo(expected);
    PutInstances put = new PutInstances(1, "m", states, 0L);
    if (expected.isEmpty()) {
      fixture.call(put);
      reads.forEach(read -> recordWrite(read.key(), "p"));
      appliedCount++;
    } else {
      assertThat(fixture.getError(put)).isEqualTo(ErrorCode.GENERATION_MISMATCH);
      refusedCount++;
    }
  }

  private boolean isStale(Read read) {
    return read.writeNumber() != writeNumbersByKey.getOrDefault(read.key(), 0);
  }

  private void recordWrite(String key, String state) {
    statesByKey.put(key, state);
    writeNumbersByKey.put(key, ++writeCount);
  }

  private static InstanceState createState(String key, String etag) {
    return new InstanceState(key, "p".getBytes(UTF_8)).withEtag(etag);
  }

  @Test
  void etagsWaitForClusterVersion4() {
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(3));
    fixture.send(1, "a", "append m");

    assertThat(fixture.getInstance("a").etag()).isNull();
    assertThat(
            fixture.getError(new PutInstances(1, "m", List.of(createState("b", Etag.ABSENT)), 0L)))
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }
}
