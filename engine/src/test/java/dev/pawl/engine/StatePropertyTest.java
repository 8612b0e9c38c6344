package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstancePage;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class StatePropertyTest {
  @Property(tries = 60, seed = "1")
  void statesEqualModelThroughFlushesEvictionsAndRestarts(@ForAll long seed) {
    Random random = new Random(seed);
    PartitionFixture fixture = new PartitionFixture(random.nextInt(3) * 40_000L);
    TreeMap<String, byte[]> expected = new TreeMap<>();
    for (int step = 0; step < 400; step++) {
      String key = "key" + random.nextInt(40);
      switch (random.nextInt(25)) {
        case 0 -> fixture.flush();
        case 1 -> fixture.restart();
        default -> {
          List<String> commands = new ArrayList<>();
          byte[] state = expected.getOrDefault(key, Bytes.EMPTY);
          for (int count = 1 + random.nextInt(4); count > 0; count--) {
            state = addRandomCommand(random, state, commands);
          }
          assertThat(fixture.send(1, key, String.join(";", commands))).isEqualTo("APPLIED");
          expected.put(key, state);
          expected.values().removeIf(bytes -> bytes.length == 0);
        }
      }
    }

    List<Instance> listed = new ArrayList<>();
    byte[] token = Bytes.EMPTY;
    do {
      InstancePage page = fixture.call(new ListInstances(1, "m", token));
      listed.addAll(page.instances());
      token = page.nextPageToken();
    } while (token.length > 0);
    assertThat(listed).extracting(Instance::key).containsExactlyElementsOf(expected.keySet());
    for (Instance instance : listed) {
      assertThat(instance.state()).isEqualTo(expected.get(instance.key()));
      assertThat(fixture.call(new ReplayInstance(1, "m", instance.key())).isMatch()).isTrue();
    }
    assertThat(fixture.getUsage().stateBytes())
        .isEqualTo(expected.values().stream().mapToLong(state -> state.length).sum());
  }

  /** A delta that reached the batch as well as the log would be applied twice by the restart. */
  @Property(tries = 20, seed = "1")
  void flushIsConsistentCutWhileInstancesChangeMoveAndAppear(@ForAll long seed) {
    Random random = new Random(seed);
    PartitionFixture fixture = new PartitionFixture(1 << 30);
    TreeMap<String, String> expected = new TreeMap<>();
    for (int index = 0; index < 150; index++) {
      fixture.send(1, "key" + index, "append a");
      expected.put("key" + index, "a");
    }

    WriteBatch batch = fixture.beginFlush();
    for (int step = 0; step < 300; step++) {
      String key = "key" + random.nextInt(600);
      fixture.send(1, key, "append b");
      expected.merge(key, "b", String::concat);
      if (random.nextInt(150) == 0) {
        fixture.partition.continueCollecting();
      }
    }
    fixture.finishFlush(batch);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      fixture.restart();
      expected.forEach((key, state) -> assertThat(fixture.getState(key)).isEqualTo(state));
      fixture.flush();
    }
  }

  @Example
  void coldFollowerLoadsInstancesOfManyEntriesTogether() {
    PartitionFixture fixture = new PartitionFixture(0);
    for (int index = 0; index < 200; index++) {
      fixture.send(1, "key" + index, "append a");
    }
    fixture.flush();
    fixture.isFlushEnabled = false;
    for (int index = 0; index < 200; index++) {
      fixture.send(1, "key" + index, "append b");
    }

    fixture.restart();

    assertThat(fixture.applyWaitCount).isBetween(1, 10);
    assertThat(fixture.getState("key199")).isEqualTo("ab");
  }

  private static byte[] addRandomCommand(Random random, byte[] state, List<String> commands) {
    if (state.length == 0 || random.nextInt(3) == 0) {
      int size = random.nextInt(new int[] {1, 70, 3_000, 65_537}[random.nextInt(4)]);
      commands.add("size " + size);
      return Arrays.copyOf(state, size);
    }
    int offset = random.nextInt(state.length);
    byte[] text = new byte[1 + random.nextInt(Math.min(200, state.length - offset))];
    for (int index = 0; index < text.length; index++) {
      text[index] = (byte) ('a' + random.nextInt(2));
    }
    commands.add("write " + offset + " " + new String(text, UTF_8));
    System.arraycopy(text, 0, state, offset, text.length);
    return state;
  }
}
