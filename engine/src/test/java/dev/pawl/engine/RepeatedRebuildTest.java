package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.log.RecordType;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a rebuild keeps what an earlier one has repaired. */
class RepeatedRebuildTest {
  private static final String CORRECT_SCRIPT = "append +";

  private PartitionFixture fixture = new PartitionFixture(64 << 20);
  private ModuleFixture module = new ModuleFixture(fixture);

  @BeforeEach
  void deployCorrectVersion() {
    deployVersion(CORRECT_SCRIPT);
  }

  private void deployVersion(String script) {
    module.deployDeclared(script, false, null);
  }

  private long markTime() {
    fixture.advanceMillis(10);
    return fixture.epochMillis;
  }

  /** Damages {@code k} and repairs it to {@code a+b+c+}. Returns a time after the damage. */
  private long repairDamage(String faultyScript) {
    fixture.send(1, "k", "append a; $version");
    long damageMillis = markTime();
    deployVersion(faultyScript);
    fixture.send(1, "k", "append b; $version");
    deployVersion(CORRECT_SCRIPT);
    fixture.send(1, "stateless", "log later");
    long laterMillis = markTime();
    fixture.send(1, "k", "append c; $version");
    module.rebuildInstances(damageMillis);
    assertThat(fixture.getState("k")).isEqualTo("a+b+c+");
    return laterMillis;
  }

  /** Clears the flag of the last entry's note, which then reads as release 0.3.0 reads it. */
  private void removeRebuildNote() {
    byte[] entry = fixture.replica.log.getLast();
    int offset =
        IntStream.range(0, entry.length - 1)
            .filter(it -> entry[it] == 0x5f && entry[it + 1] == RecordType.NOTE_REPLACED.ordinal())
            .findFirst()
            .orElseThrow();
    entry[offset] = 0x1f;
  }

  private static Failure getFailure(List<RebuildResult> results) {
    return ((NotRebuilt) results.getFirst()).failure();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noSequenceOfRebuildsChangesARepairedState(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> faultyScripts = List.of("append !", "size 0", "trap bug", "size 1100; write 0 !");
    List<Long> startTimes = new ArrayList<>(List.of(0L));
    StringBuilder expected = new StringBuilder();
    long damageMillis = 0;
    for (int step = 0; step < 40; step++) {
      startTimes.add(markTime());
      if (step == 3) {
        damageMillis = fixture.epochMillis;
      }
      if (step >= 3 && step < 12) {
        deployVersion(faultyScripts.get(random.nextInt(faultyScripts.size())));
      } else if (step == 12) {
        deployVersion(CORRECT_SCRIPT);
        module.rebuildInstances(damageMillis);
      } else if (step > 12) {
        fixture.replica.historyStartIndex += step > 30 ? random.nextInt(4) : 0;
        assertThat(
                module.rebuildInstances(
                    step > 30
                        ? startTimes.get(random.nextInt(25, step))
                        : startTimes.get(random.nextInt(step))))
            .allMatch(
                result ->
                    result instanceof NotRebuilt refusal
                        ? refusal.failure().code() == ErrorCode.HISTORY_EXPIRED
                            && fixture.replica.historyStartIndex > 1
                        : !((Rebuilt) result).isChanged());
      }
      if (step >= 12) {
        assertThat(fixture.getState("k")).isEqualTo(expected.toString());
      }
      // Equal inputs, and a state that is large enough to be logged whole.
      String text = Integer.toString(random.nextInt(2)).repeat(random.nextInt(2) * 600 + 1);
      fixture.send(1, "k", "prepend " + text + "; $version");
      expected.insert(0, text).append('+');
      if (random.nextInt(4) == 0 && step < 11 && !fixture.listDeadLetters().isEmpty()) {
        long sequence = fixture.listDeadLetters().getFirst().sequence();
        fixture.awaitFailure(fixture.submitCall(new ResubmitDeadLetter(1, sequence, false)));
      }
    }
    assertThat(fixture.listDeadLetters()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void laterStartTimeDoesNotRestoreTheDamage(boolean hasNote) {
    long laterMillis = repairDamage("append !");
    if (!hasNote) {
      removeRebuildNote();
    }

    assertThat(module.rebuildInstances(laterMillis))
        .hasOnlyElementsOfType(Rebuilt.class)
        .isNotEmpty();

    assertThat(fixture.getState("k")).isEqualTo("a+b+c+");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebuildWithoutAStartTimeKeepsARevivedInstance(boolean hasNote) {
    repairDamage("size 0");
    if (!hasNote) {
      removeRebuildNote();
    }

    assertThat(module.rebuildInstance("k")).isInstanceOf(Rebuilt.class);

    assertThat(fixture.getState("k")).isEqualTo("a+b+c+");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesToUndoARebuildWhoseStartHasExpired(boolean hasNote) {
    long laterMillis = repairDamage("size 0");
    if (!hasNote) {
      removeRebuildNote();
    }
    fixture.replica.historyStartIndex = findEntryIndex("log later");

    for (long sinceMillis : List.of(0L, laterMillis)) {
      assertThat(getFailure(module.rebuildInstances(sinceMillis)).toString())
          .contains("HISTORY_EXPIRED", "would undo the instance's rebuild");
    }
    assertThat(fixture.getState("k")).isEqualTo("a+b+c+");
  }

  private long findEntryIndex(String input) {
    return 1L
        + IntStream.range(0, fixture.replica.log.size())
            .filter(it -> new String(fixture.replica.log.get(it), ISO_8859_1).contains(input))
            .findFirst()
            .orElseThrow();
  }

  @Test
  void keepsTheResultOfAConcurrentRebuildThatStartedEarlier() {
    fixture = new PartitionFixture(4L << 30);
    module = new ModuleFixture(fixture);
    long damageMillis = markTime();
    deployVersion("append !");
    fixture.send(1, "k", "append a; $version");
    deployVersion(CORRECT_SCRIPT);
    long laterMillis = markTime();
    fixture.send(1, "k", "append b; $version");
    RebuildInstances later = new RebuildInstances(1, "m", "k", false).withSinceMillis(laterMillis);
    later = later.withPageToken(fixture.call(later).nextPageToken());
    fixture.replica.isHistoryPaused = true;
    long requestId = fixture.submitCall(later);
    fixture.runFor(500);
    later = later.withPageToken(fixture.getReply(requestId, later).nextPageToken());
    fixture.replica.isHistoryPaused = false;

    module.rebuildInstances(damageMillis);

    assertThat(getFailure(fixture.call(later).results()).code())
        .isEqualTo(ErrorCode.GENERATION_MISMATCH);
    assertThat(fixture.getState("k")).isEqualTo("a+b+");
  }

  @Test
  void derivedRandomValuesDoNotDependOnTheStart() {
    fixture.send(1, "k", "append a");
    long sinceMillis = markTime();
    fixture.send(1, "k", "$version");
    deployVersion("random");
    module.rebuildInstances(sinceMillis);

    assertThat(((Rebuilt) module.rebuildInstance("k")).isChanged()).isFalse();
  }

  @Test
  void backtestRunsADeadLetterThatARebuildHasLeft() {
    long sinceMillis = markTime();
    fixture.send(1, "k", "append a; $version");
    deployVersion("trap bug");
    fixture.send(1, "k", "append b; $version");
    fixture.send(1, "k", "append c");
    long laterMillis = markTime();
    deployVersion(CORRECT_SCRIPT);
    fixture.send(1, "k", "append d");
    module.rebuildInstances(laterMillis);
    fixture.call(new ResubmitDeadLetter(1, fixture.listDeadLetters().getFirst().sequence(), false));
    fixture.send(1, "k", "hash");

    assertThat(module.backtestScript(CORRECT_SCRIPT, sinceMillis)).isEmpty();
  }
}
