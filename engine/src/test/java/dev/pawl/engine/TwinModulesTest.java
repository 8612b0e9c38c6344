package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.engine.log.TenantExtracts;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.OutputDifference;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a faulty module and a correct twin on one stream, through outages. The twin's live results
 * are the oracle for backtests and rebuilds of the faulty module with the twin's code.
 */
@Tag("slow")
class TwinModulesTest {
  private static final List<String> KEYS = List.of("a", "b", "c");
  private static final StateVersions SECOND_LAYOUT = new StateVersions(2, 1);

  /** Messages are at multiples of this, and no deadline is, so that no order is a tie. */
  private static final int STEP_MILLIS = 100;

  private final PartitionFixture fixture = new PartitionFixture(64 << 20);
  private final ModuleFixture faulty = new ModuleFixture(fixture);
  private final ModuleFixture twin = new ModuleFixture(fixture, 101, "twin");
  private SplittableRandom random;

  /** In seed 1,015, a hold starts with the last firing of the timers that another has released. */
  static LongStream listSeeds() {
    return LongStream.concat(LongStream.rangeClosed(1, 120), LongStream.of(1_015));
  }

  private String drawTimer(int id) {
    return "timer %d %d".formatted(id, STEP_MILLIS * random.nextInt(1, 40) + 25 * (id % 3 + 1));
  }

  /** Timer 100 changes the state, so a hash shows the order of all earlier callbacks. */
  private String drawScript(String text) {
    return "append %s; hash; %s".formatted(text, drawTimer(100))
        + (random.nextBoolean() ? "; " + drawTimer(2) : "");
  }

  private String drawFaultyScript() {
    return switch (random.nextInt(6)) {
      case 0 -> "append !; hash";
      case 1 -> "trap bug";
      case 2 -> ScriptedGuests.WITHOUT_ON_TIMER;
      case 3 -> "size 0; cancel 100; cancel 2";
      default -> drawScript("!");
    };
  }

  private void sendMessage() {
    String key = KEYS.get(random.nextInt(KEYS.size()));
    String script =
        random.nextInt(4) == 0 ? "append ." : "append " + random.nextInt(2) + "; $version";
    assertThat(fixture.send(1, key, script)).isEqualTo("APPLIED");
  }

  private void causeOutage() {
    long outageMillis = STEP_MILLIS * random.nextLong(6, 50);
    switch (random.nextInt(5)) {
      case 0 -> fixture.pauseMillis(outageMillis);
      case 1 -> {
        fixture.flush();
        fixture.pauseMillis(outageMillis);
        fixture.restart();
      }
      case 2 -> {
        fixture.replica.isStalled = true;
        fixture.runFor(outageMillis);
        fixture.replica.isStalled = false;
      }
      case 3 -> {
        fixture.changeCatalog(catalog -> catalog.setHeld(1, true));
        long requestId = fixture.submit(1, "a", "append w; $version");
        fixture.runFor(outageMillis);
        fixture.changeCatalog(catalog -> catalog.setHeld(1, false));
        assertThat(fixture.getOutcome(fixture.await(requestId))).isEqualTo("APPLIED");
      }
      default ->
          fixture.engine.holdTimers(
              new HoldTimers(
                  List.of(
                      new RefusalScope(
                          1, random.nextBoolean() ? 1 : PartitionRequest.ALL_STREAMS))));
    }
    sendMessage();
  }

  private void runTraffic(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      fixture.runFor(STEP_MILLIS * random.nextLong(1, 15));
      // A hold has just ended. Which of its timers precede an event at this time is a tie.
      while (HistoryParser.readTimeMillis(fixture.replica.log.getLast()) == fixture.epochMillis) {
        fixture.runFor(STEP_MILLIS);
      }
      if (random.nextInt(15) == 0) {
        causeOutage();
      } else {
        sendMessage();
      }
    }
  }

  /** Some resubmissions trap again, or are refused. */
  private void handleSomeDeadLetters() {
    for (DeadLetter letter : fixture.listDeadLetters()) {
      if (random.nextInt(3) == 0) {
        boolean isDiscarded = random.nextInt(4) == 0;
        fixture.awaitFailure(
            fixture.submitCall(new ResubmitDeadLetter(1, letter.sequence(), isDiscarded)));
      }
    }
  }

  private List<String> listOutputs(String module) {
    return fixture
        .call(new ReadOutputs(1, null, PartitionRequest.STORED_CURSOR, 0))
        .outputs()
        .stream()
        .filter(output -> output.module().equals(module))
        .map(output -> output.key() + " " + new String(output.payload(), UTF_8))
        .toList();
  }

  private void assertFindingsAreTheDifferences(List<BacktestFinding> findings) {
    List<String> outputs = new ArrayList<>(listOutputs("m"));
    for (BacktestFinding finding : findings) {
      OutputDifference difference = (OutputDifference) finding;
      String output = difference.key() + " " + new String(difference.payload(), UTF_8);
      assertThat(difference.isAdded() ? outputs.add(output) : outputs.remove(output)).isTrue();
    }
    assertThat(outputs).containsExactlyInAnyOrderElementsOf(listOutputs("twin"));
  }

  private void assertInstancesEqualTheTwins() {
    for (String key : KEYS) {
      Instance actual = fixture.getInstance(key);
      Instance expected = fixture.call(new GetInstance(1, "twin", key));
      assertThat(actual.state()).asString(UTF_8).isEqualTo(new String(expected.state(), UTF_8));
      assertThat(Set.copyOf(actual.timers())).isEqualTo(Set.copyOf(expected.timers()));
    }
  }

  /** Returns the holds and the notes of rebuilds in an entry or an extract. */
  private static List<Object> listNotes(byte[] stored) {
    List<Object> notes = new ArrayList<>();
    new HistoryParser(1, ModuleFixture.MODULE_ID, _ -> true)
            .parseEntry(1, stored, true, hold -> notes.add(List.of(hold.getId(), hold.getValue())))
            .stream()
            .filter(event -> event instanceof Start start && start.note() != null)
            .forEach(event -> notes.add(Arrays.toString(((Start) event).note().encode())));
    return notes;
  }

  private void assertExtractsHaveTheNotes() {
    for (byte[] entry : fixture.replica.log) {
      byte[] extract = new TenantExtracts().splitCommand(1, entry, _ -> true).get(1);
      assertThat(extract == null ? List.of() : listNotes(extract)).isEqualTo(listNotes(entry));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void backtestAndRebuildsGiveTheResultsOfTheTwin(long seed) {
    random = new SplittableRandom(seed);
    String firstScript = drawScript("o");
    List.of(faulty, twin).forEach(module -> module.deployDeclared(firstScript, false, null));
    // A partition without timers holds none, although the history records the hold.
    fixture.send(1, "idle", "timer 1 86400000");
    KEYS.forEach(key -> fixture.send(1, key, "append k; $version"));
    runTraffic(10);
    // The deploys are in a millisecond that has no earlier callback.
    fixture.epochMillis++;
    long sinceMillis = fixture.epochMillis;
    StateVersions layouts = random.nextBoolean() ? SECOND_LAYOUT : null;
    String script = drawScript("$config");
    twin.deployDeclared(script, layouts != null, layouts);
    twin.setConfig("right");
    if (layouts != null) {
      faulty.deployDeclared(drawScript("?"), true, layouts);
      KEYS.forEach(key -> fixture.send(1, key, "append c"));
    }
    for (int round = 0; round < 2; round++) {
      faulty.deployDeclared(drawFaultyScript(), layouts != null, layouts);
      runTraffic(20);
      handleSomeDeadLetters();
    }
    faulty.deployDeclared(script, layouts != null, layouts);
    faulty.setConfig("right");
    runTraffic(3);
    handleSomeDeadLetters();

    byte[] declared = layouts == null ? Bytes.EMPTY : new byte[] {2, 1};
    assertFindingsAreTheDifferences(
        faulty.backtestScript(script.replace("$config", "right"), sinceMillis, declared));

    long deadLetterCount = fixture.listDeadLetters().size();
    List<String> outputs = listOutputs("m");
    assertThat(
            faulty.rebuildInstances(sinceMillis).stream()
                .map(Rebuilt.class::cast)
                .mapToLong(Rebuilt::removedDeadLetterCount)
                .sum())
        .isEqualTo(deadLetterCount);
    assertInstancesEqualTheTwins();
    assertThat(listOutputs("m")).isEqualTo(outputs);
    assertThat(fixture.listDeadLetters()).isEmpty();
    assertThat(fixture.getUsage().deadLetterCount()).isZero();

    for (int round = 0; round < 4; round++) {
      runTraffic(5);
      assertThat(faulty.rebuildInstances(random.nextLong(sinceMillis, fixture.epochMillis)))
          .allMatch(result -> result instanceof Rebuilt rebuilt && !rebuilt.isChanged());
      assertInstancesEqualTheTwins();
    }
    assertExtractsHaveTheNotes();
  }
}
