package dev.pawl.engine;

import static dev.pawl.protocol.PartitionRequest.ALL_STREAMS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetTotals;
import dev.pawl.protocol.PartitionRequest.ListSources;
import dev.pawl.protocol.PartitionRequest.ListedSource;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.ReadLogs;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PartitionRequest.StreamMark;
import dev.pawl.protocol.PartitionRequest.StreamTotals;
import dev.pawl.protocol.Sources;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntakeTest {
  private static final int EVICTED_INSTANCE_COUNT = 100;

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void acknowledgesOnlyAfterCommit() {
    long request = fixture.submit(1, "k", "append a");
    fixture.engine.endTurn();
    assertThat(fixture.getOutcome(request)).isEqualTo("PENDING");
    fixture.replica.commit();
    assertThat(fixture.getOutcome(request)).isEqualTo("APPLIED");
  }

  @Test
  void refusesMessagesDuringHandoverInsteadOfQueuingThem() {
    fixture.replica.isHandingOver = true;
    fixture.replica.hasCapacity = false;

    assertThat(fixture.getOutcome(fixture.submit(1, "k", "append a"))).startsWith("NOT_LEADER");
  }

  @Test
  void appendsNothingDuringHandover() {
    fixture.send(1, "k", "append a");
    int entryCount = fixture.replica.log.size();
    fixture.replica.isHandingOver = true;

    assertThat(fixture.getError(new OpenSource(1, Sources.getNamedId("file"), 5, null)))
        .isEqualTo(ErrorCode.NOT_LEADER);
    // Long enough for a sweep to find an expired source.
    for (int check = 0; check < 40; check++) {
      fixture.advanceMillis(Sources.EPHEMERAL_RETENTION_MILLIS);
    }
    assertThat(fixture.replica.log).hasSize(entryCount);

    fixture.replica.isHandingOver = false;
    for (int check = 0; check < 40; check++) {
      fixture.advanceMillis(1_000);
    }
    assertThat(fixture.replica.log).hasSizeGreaterThan(entryCount);
  }

  @Test
  void appliesRetryOnceAfterFailedReplicationMovedTheMark() {
    long first = fixture.submit(1, PartitionFixture.SOURCE_ID, getEpoch(), 0, "k", "append a");
    fixture.engine.endTurn();
    fixture.replica.failGate();
    fixture.replica.log.removeLast();
    fixture.restart();

    assertThat(fixture.getOutcome(first)).startsWith("OUTCOME_UNKNOWN");
    assertThat(send(PartitionFixture.SOURCE_ID, getEpoch(), 0, "append a")).isEqualTo("APPLIED");
    assertThat(send(PartitionFixture.SOURCE_ID, getEpoch(), 0, "append a")).isEqualTo("DUPLICATE");
    assertThat(fixture.getState("k")).isEqualTo("a");
  }

  @Test
  void messageThatFollowsAnyMarkKeepsADelayedOneFromApplying() {
    long source = PartitionFixture.SOURCE_ID;
    assertThat(sendAfterAnyMark(source, Sources.NO_EPOCH, 2)).startsWith("SOURCE_EXPIRED");
    assertThat(sendAfterAnyMark(source, getEpoch(), 2)).isEqualTo("APPLIED");
    assertThat(send(source, getEpoch(), 0, "append a")).isEqualTo("DUPLICATE");
    assertThat(sendAfterAnyMark(source, getEpoch(), 5)).isEqualTo("APPLIED");
    assertThat(send(source, Sources.NO_EPOCH, 3, "append b")).isEqualTo("DUPLICATE");
    assertThat(sendAfterAnyMark(source, getEpoch(), 5)).isEqualTo("DUPLICATE");

    long named = Sources.getNamedId("file");
    fixture.call(new OpenSource(1, named, 5, null));
    assertThat(sendAfterAnyMark(named, 5, 2)).startsWith("OUT_OF_ORDER");
  }

  private String sendAfterAnyMark(long sourceId, long epoch, long sequence) {
    return fixture.getOutcome(
        fixture.await(
            fixture.submit(1, sourceId, epoch, Sources.ANY_SEQUENCE, sequence, "k", "append c")));
  }

  @Test
  void refusesGapsOtherContentAndFencedEpochs() {
    long source = Sources.getNamedId("file");
    assertThat(send(source, 5, 0, "append a")).startsWith("SOURCE_EXPIRED");
    fixture.call(new OpenSource(1, source, 5, null));
    assertThat(send(source, 5, 1, "append b")).startsWith("OUT_OF_ORDER");
    assertThat(send(source, 5, 0, "append a")).isEqualTo("APPLIED");
    assertThat(send(source, 5, 0, "append z")).startsWith("SOURCE_MISMATCH");
    fixture.flush();
    fixture.restart();

    assertThat(fixture.call(new OpenSource(1, source, 6, null)))
        .isEqualTo(new SourceMark(6, 0, "append a".hashCode(), 0, List.of(), List.of(), true, 0));
    assertThat(send(source, 5, 1, "append b")).startsWith("SOURCE_FENCED");
  }

  @Test
  void deposedLeaderDoesNotReportAGapThatItsSuccessorMayHaveFilled() {
    long source = Sources.getNamedId("file");
    fixture.call(new OpenSource(1, source, 5, null));

    fixture.replica.isLeadershipConfirmable = false;

    assertThat(send(source, 5, 1, "append b")).startsWith("OUTCOME_UNKNOWN");
  }

  @Test
  void opensMarksOnDemandAndNeverAppliesUnderTwoEpochs() {
    long source = Sources.getNamedId("log");
    long older = 5 | Sources.OPEN_ON_DEMAND;
    long newer = 6 | Sources.OPEN_ON_DEMAND;
    assertThat(fixture.call(new OpenMarks(ALL_STREAMS, source, 6, null)).marks()).isEmpty();
    assertThat(send(source, older, 1, "append b")).startsWith("OUT_OF_ORDER");
    assertThat(send(source, older, 0, "append a")).isEqualTo("APPLIED");
    assertThat(send(source, newer, 0, "append a")).startsWith("SOURCE_EXPIRED");
    fixture.restart();

    assertThat(fixture.call(new OpenMarks(ALL_STREAMS, source, 4, null)).highestEpoch())
        .isEqualTo(5);
    assertThat(fixture.call(new OpenMarks(ALL_STREAMS, source, 6, null)).marks())
        .containsExactly(new StreamMark(1, 0, "append a".hashCode(), List.of(), List.of(), 0));
    assertThat(send(source, older, 1, "append b")).startsWith("SOURCE_FENCED");
    assertThat(send(source, newer, 1, "append b")).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo("ab");
  }

  @Test
  void deletedSourcesLeaveTheOthersAndALateDeleteSparesANamesake() {
    List<String> names = IntStream.range(0, 250).mapToObj(index -> "file-" + index).toList();
    names.forEach(name -> fixture.call(new OpenSource(1, Sources.getNamedId(name), 5, name)));
    long source = Sources.getNamedId(names.getFirst());
    assertThat(send(source, 5, 0, "append a")).isEqualTo("APPLIED");
    fixture.flush();

    names
        .subList(0, 100)
        .forEach(name -> fixture.call(new DeleteSource(1, Sources.getNamedId(name), 5)));
    assertThat(listSourceNames()).containsExactlyInAnyOrderElementsOf(names.subList(100, 250));
    fixture.flush();
    fixture.restart();
    assertThat(listSourceNames()).containsExactlyInAnyOrderElementsOf(names.subList(100, 250));
    assertThat(send(source, 5, 0, "append a")).startsWith("SOURCE_EXPIRED");

    fixture.call(new OpenSource(1, source, 6, names.getFirst()));
    assertThat(send(source, 6, 0, "append b")).isEqualTo("APPLIED");
    assertThat(fixture.getError(new DeleteSource(1, source, 5))).isEqualTo(ErrorCode.SOURCE_FENCED);
    fixture.restart();
    assertThat(send(source, 6, 0, "append b")).isEqualTo("DUPLICATE");
    assertThat(listSourceNames()).contains(names.getFirst());
  }

  private List<String> listSourceNames() {
    return fixture.call(new ListSources(1, Long.MIN_VALUE)).sources().stream()
        .map(ListedSource::name)
        .toList();
  }

  @Test
  void totalsCountOnlyWhatSurvivesAndEndWithTheirTenant() {
    fixture.send(1, "k", "append a; timer 1 10");
    fixture.send(1, "k", "trap bad");
    fixture.flush();
    fixture.advanceMillis(20);
    fixture.submit(1, "k", "append lost");
    fixture.engine.endTurn();
    fixture.replica.failGate();
    fixture.replica.log.removeLast();
    fixture.restart();
    assertThat(fixture.call(new GetTotals(1, false)).streams())
        .containsExactly(new StreamTotals(1, 1, 2, 300));

    fixture.rewindSource(1);
    fixture.submit(1, "k", "write 0 x");
    fixture.await(fixture.submit(1, "k", "write 0 y"));
    assertThat(fixture.call(new GetTotals(1, false)).streams())
        .as("with two messages whose deltas merge")
        .containsExactly(new StreamTotals(1, 1, 4, 500));

    fixture.changeCatalog(catalog -> catalog.removedTenantIds.add(1));
    fixture.advanceMillis(40_000);
    fixture.flush();
    fixture.restart();
    assertThat(fixture.call(new GetTotals(1, false)).streams()).isEmpty();
  }

  @Test
  void refusesNewMessageWithoutModuleAndAppliesItsResend() {
    assertThat(send(PartitionFixture.SOURCE_ID, getEpoch(), 0, "append a")).isEqualTo("APPLIED");
    fixture.changeCatalog(catalog -> catalog.removeModules(1));

    assertThat(send(PartitionFixture.SOURCE_ID, getEpoch(), 0, "append a")).isEqualTo("DUPLICATE");
    assertThat(send(PartitionFixture.SOURCE_ID, getEpoch(), 1, "append b"))
        .startsWith("NO_MODULE: stream t1/s has no module");

    fixture.changeCatalog(catalog -> catalog.resetModule(1));
    assertThat(send(PartitionFixture.SOURCE_ID, getEpoch(), 1, "append b")).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo("b");
  }

  @Test
  void refusesAtOnceWhileVolumesAreFull() {
    fixture.replica.hasCapacity = false;
    fixture.replica.isOutOfSpace = true;
    long request = fixture.submit(1, "k", "append a");
    fixture.advanceMillis(1);
    assertThat(fixture.getOutcome(request)).startsWith("UNAVAILABLE");
    assertThat(fixture.getError(new GetInstance(1, "m", "k"))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void waitsWithoutCapacityAndThenRefuses() {
    fixture.replica.hasCapacity = false;
    long request = fixture.submit(1, "k", "append a");
    fixture.advanceMillis(1_000);
    assertThat(fixture.getOutcome(request)).isEqualTo("PENDING");
    fixture.advanceMillis(5_000);
    assertThat(fixture.getOutcome(request)).startsWith("UNAVAILABLE");
    assertThat(fixture.getError(new GetInstance(1, "m", "k"))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void trapDiscardsEffectsAndLeavesDeadLetterThatCanBeResubmitted() {
    fixture.send(1, "k", "append a");
    assertThat(fixture.send(1, "k", "emit x; log hello; write 1 b")).isEqualTo("APPLIED");
    fixture.send(1, "k", "append c");
    assertThat(fixture.getState("k")).isEqualTo("ac");
    assertThat(fixture.readOutputs()).isEmpty();
    assertThat(fixture.call(new ReadLogs(1)).lines())
        .extracting(LogLine::text)
        .containsExactly("hello");
    fixture.flush();
    fixture.restart();

    DeadLetter deadLetter = fixture.listDeadLetters().getFirst();
    assertThat(deadLetter.reason()).contains("state_write");
    fixture.call(new ResubmitDeadLetter(1, deadLetter.sequence(), false));
    assertThat(fixture.getState("k")).isEqualTo("ab");
    assertThat(fixture.getError(new ResubmitDeadLetter(1, deadLetter.sequence(), false)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void trapInOneModuleDoesNotStopAnother() {
    fixture.send(1, "k", "append a");
    fixture.changeCatalog(catalog -> catalog.addModule(1, "new"));
    fixture.send(1, "k", "write 0 b");
    assertThat(fixture.getState("k")).isEqualTo("b");
    assertThat(fixture.listDeadLetters()).extracting(DeadLetter::module).containsExactly("new");
  }

  @Test
  void keepsOneInstanceOfAMessageInMemoryWhileAnotherLoads() {
    PartitionFixture overBudget = new PartitionFixture(1);
    overBudget.changeCatalog(catalog -> catalog.addModule(1, "second"));
    overBudget.send(1, "k", "append a");
    overBudget.flush();
    overBudget.runTurns(5);
    overBudget.getState("k");

    long request = overBudget.submit(1, "k", "append b");
    for (int load = 0; load < 10; load++) {
      for (int turn = 0; turn < 3; turn++) {
        overBudget.engine.endTurn();
      }
      overBudget.runTurns(1);
    }

    assertThat(overBudget.getOutcome(request)).isEqualTo("APPLIED");
  }

  @Test
  void reloadsTheEvictedInstancesOfWaitingMessagesTogether() {
    PartitionFixture overBudget = createEvictedInstances("append a");
    overBudget.replica.hasCapacity = false;
    List<Long> requestIds =
        IntStream.range(0, EVICTED_INSTANCE_COUNT)
            .mapToObj(index -> overBudget.submit(1, "k" + index, "append b"))
            .toList();

    resumeAfterEviction(overBudget);

    assertThat(requestIds).map(overBudget::getOutcome).containsOnly("APPLIED");
  }

  @Test
  void reloadsTheEvictedInstancesOfDueTimersTogether() {
    PartitionFixture overBudget = createEvictedInstances("timer 1 100");
    overBudget.epochMillis += 200;
    overBudget.engine.endTurn();
    overBudget.replica.hasCapacity = false;

    resumeAfterEviction(overBudget);
    // The timers wait as long as the partition had no capacity.
    overBudget.advanceMillis(520);

    assertThat(overBudget.readOutputs()).hasSize(EVICTED_INSTANCE_COUNT);
  }

  @Test
  void refusesOversizedKeyByName() {
    assertThat(fixture.send(1, "k".repeat(1025), "append a"))
        .isEqualTo("TOO_LARGE: the key has 1025 bytes, and the limit is 1024");
  }

  private static PartitionFixture createEvictedInstances(String script) {
    PartitionFixture overBudget = new PartitionFixture(1);
    for (int index = 0; index < EVICTED_INSTANCE_COUNT; index++) {
      overBudget.send(1, "k" + index, script);
    }
    overBudget.flush();
    overBudget.runTurns(5);
    return overBudget;
  }

  /** Lets sweeps evict what was loaded for the waiting tasks, and then runs five turns of them. */
  private static void resumeAfterEviction(PartitionFixture overBudget) {
    for (int sweep = 0; sweep < 10; sweep++) {
      overBudget.advanceMillis(50);
    }
    overBudget.replica.hasCapacity = true;
    overBudget.advanceMillis(20);
  }

  private long getEpoch() {
    return fixture.createEpoch();
  }

  private String send(long sourceId, long epoch, long sequence, String script) {
    return fixture.getOutcome(
        fixture.await(fixture.submit(1, sourceId, epoch, sequence, "k", script)));
  }
}
