package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Sources;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers and recorded time across outages and jumps of the wall clock. */
class TimeTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final String REPORT = "timer 1 6000";

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @ParameterizedTest
  @ValueSource(strings = {"restart", "handover", "pause", "jump"})
  void retriedMessagesGoBeforeTimersThatCameDueInAnOutage(String outage) {
    fixture.send(1, "reporting", REPORT);
    fixture.send(1, "silent", "timer 2 6000");
    switch (outage) {
      case "pause" -> fixture.pauseMillis(8_000);
      case "jump" -> fixture.epochMillis += 8_000;
      case "handover" -> {
        // The second replica restarts too, and applies the first leader's entry before it leads.
        fixture.epochMillis += 8_000;
        fixture.restart();
        fixture.restart();
      }
      default -> {
        fixture.epochMillis += 8_000;
        fixture.restart();
      }
    }

    fixture.advanceMillis(7_500);
    assertThat(fixture.readOutputs()).isEmpty();
    fixture.send(1, "reporting", REPORT);
    fixture.advanceMillis(2_000);
    assertThat(fixture.readOutputs()).containsExactly("timer2");
  }

  @ParameterizedTest
  @CsvSource({"2000, 2000", "60000, 10000"})
  void timersWaitAsLongAsTheOutageAndAtMostTenSeconds(long outageMillis, long expectedMillis) {
    fixture.send(1, "k", "timer 1 1000");
    fixture.pauseMillis(outageMillis);

    fixture.advanceMillis(expectedMillis - 1);
    assertThat(fixture.readOutputs()).isEmpty();
    fixture.advanceMillis(1);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 600, 3_000, 10_000})
  void stallsInCloseSuccessionDelayATimerByBoundedTime(long stallMillis) {
    fixture.send(1, "k", "timer 1 100");

    repeatStalls(stallMillis, 10_000);
    assertThat(fixture.readOutputs()).isEmpty();
    repeatStalls(stallMillis, 40_000);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @Test
  void timerWaitsForTheLastOfRepeatedOutagesOfAStream() {
    fixture.send(1, "k", "timer 1 100");
    for (int round = 1; round <= 15; round++) {
      fixture.changeCatalog(catalog -> catalog.setHeld(1, true));
      fixture.advanceMillis(2_000);
      fixture.changeCatalog(catalog -> catalog.setHeld(1, false));
      fixture.advanceMillis(1_000);
    }
    assertThat(fixture.readOutputs()).isEmpty();

    fixture.advanceMillis(1_500);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void holdAdvancesUnderLeadersThatEachLastShorterThanIt(int clusterVersion) {
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(clusterVersion));
    fixture.send(1, "k", "timer 1 100");
    var limit = new Quotas.Limit(Quotas.Kind.INSTANCE_COUNT, 1);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    assertThat(fixture.send(1, "new", "size 1")).contains("instance-count");

    for (int term = 0; term < 3; term++) {
      fixture.runFor(3_000);
      fixture.restart();
    }
    assertThat(fixture.readOutputs()).isEmpty();
    fixture.runFor(5_000);

    assertThat(fixture.readOutputs()).containsExactly("timer1");
    assertThat(fixture.replica.log.stream().anyMatch(TimeTest::hasOutageRecord))
        .isEqualTo(clusterVersion == 4);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, true", "1, 0, true", "1, 1, true", "1, 2, false", "2, 0, false"})
  void noticeHoldsOnlyTheTimersInItsScope(int tenantId, int streamId, boolean isHeld) {
    fixture.send(1, "k", "timer 1 100");

    fixture.engine.holdTimers(new HoldTimers(List.of(new RefusalScope(tenantId, streamId))));

    fixture.runFor(10_900);
    assertThat(fixture.readOutputs()).hasSize(isHeld ? 0 : 1);
    fixture.runFor(200);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @Test
  void noticeForAStreamOutlastsARestartBeforeItsTimerIsDue() {
    fixture.send(1, "k", REPORT);
    fixture.engine.holdTimers(new HoldTimers(List.of(new RefusalScope(1, 1))));
    fixture.runFor(100);

    fixture.restart();

    fixture.runFor(10_000);
    assertThat(fixture.readOutputs()).isEmpty();
  }

  @Test
  void refusalDuringAHandoverIsReportedSinceItCannotBeLogged() {
    List<Integer> reportedStreamIds = new ArrayList<>();
    fixture.engine.setRefusalReporter(scope -> reportedStreamIds.add(scope.streamId()));
    fixture.send(1, "k", REPORT);
    fixture.replica.hasCapacity = false;
    long requestId = fixture.submit(1, "k", REPORT);
    fixture.runTurns(1);

    fixture.replica.isHandingOver = true;
    fixture.runFor(30_000);

    assertThat(fixture.isAnswered(requestId)).isTrue();
    assertThat(reportedStreamIds).containsExactly(1);
  }

  @Test
  void forwardedMessageThatWaitsAtAnInstanceQuotaRaisesNoSilenceAlert() {
    fixture.changeCatalog(catalog -> catalog.resetModule(FakeCatalog.NEXT_STREAM_ID));
    fixture.send(1, "k", "size 1; send next k " + REPORT);
    fixture.runFor(100);
    var limits = List.of(new Quotas.Limit(Quotas.Kind.INSTANCE_COUNT, 2));
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(limits)));
    assertThat(fixture.send(1, "k", "send next new-key size 1")).isEqualTo("APPLIED");

    for (int second = 0; second < 8; second++) {
      assertThat(fixture.send(1, "k", "send next k " + REPORT)).isEqualTo("APPLIED");
      fixture.runFor(1_000);
    }

    var read = new ReadOutputs(FakeCatalog.NEXT_STREAM_ID, null, PartitionRequest.STORED_CURSOR, 0);
    assertThat(fixture.call(read).outputs()).as("alerts of the later stage").isEmpty();
  }

  @Test
  void replicaWithoutALeaderHoldsTheLaterStages() {
    fixture.changeCatalog(catalog -> catalog.resetModule(FakeCatalog.NEXT_STREAM_ID));
    fixture.send(1, "k", "send next k size 1");
    fixture.runFor(100);
    fixture.partition.onLeadershipLost();
    List<RefusalScope> scopes = new ArrayList<>();
    fixture.engine.setRefusalReporter(scopes::add);

    fixture.replica.leaderId = 2;
    fixture.runFor(2_000);
    assertThat(scopes).isEmpty();
    fixture.replica.leaderId = Replica.NO_NODE;
    fixture.runFor(1_000);

    assertThat(scopes).extracting(RefusalScope::streamId).containsOnly(FakeCatalog.NEXT_STREAM_ID);
  }

  @Test
  void holdOfStreamsThatForwardToEachOtherEnds() {
    fixture.changeCatalog(catalog -> catalog.resetModule(FakeCatalog.NEXT_STREAM_ID));
    fixture.send(1, "k", "send next k send s k timer 1 1000");
    fixture.runFor(100);

    fixture.engine.holdTimers(new HoldTimers(List.of(new RefusalScope(1, 1))));

    fixture.runFor(10_000);
    assertThat(fixture.readOutputs()).isEmpty();
    fixture.runFor(6_000);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reopenAfterAFailureHoldsTheTimersOfItsStream(boolean isRetry) {
    fixture.send(1, "k", "timer 1 100");

    fixture.call(new OpenMarks(1, Sources.getNamedId("kafka"), 1, null, isRetry));

    fixture.runFor(9_900);
    assertThat(fixture.readOutputs()).hasSize(isRetry ? 0 : 1);
    fixture.runFor(1_200);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  private static boolean hasOutageRecord(byte[] entry) {
    RecordCursor cursor = new RecordCursor().openEntry(entry);
    while (cursor.advance()) {
      if (cursor.getType() == RecordType.NOTE_OUTAGE) {
        return true;
      }
    }
    return false;
  }

  @ParameterizedTest
  @CsvSource({"INSTANCE_COUNT, 4", "TIMER_COUNT, 4", "STATE_BYTES, 400"})
  void onlyTimersThatFreeTheQuotaSilentlyFireWhileItRefuses(Quotas.Kind kind, long limit) {
    String expire = "size 100; timer " + ScriptedGuests.EXPIRING_TIMER_ID;
    fixture.send(1, "alerting", "size 100; timer 1 100");
    fixture.send(1, "trapping", "size 100; timer -1 100");
    fixture.send(1, "expiring", expire + " 200");
    fixture.send(1, "expiring-later", expire + " 3000");
    var limits = List.of(new Quotas.Limit(kind, limit));
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(limits)));
    assertThat(fixture.send(1, "new", "size 1")).startsWith("QUOTA_EXCEEDED");
    int entryCount = fixture.replica.log.size();

    fixture.runFor(9_000);
    assertThat(fixture.getUsage().instanceCount()).isEqualTo(2);
    assertThat(fixture.readOutputs()).isEmpty();
    assertThat(fixture.listDeadLetters()).isEmpty();
    assertThat(fixture.replica.log).hasSizeLessThan(entryCount + 40);

    fixture.runFor(2_100);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
    assertThat(fixture.listDeadLetters()).hasSize(1);
  }

  @Test
  void outageAfterManyStallsStillDelaysTheTimersThatCameDueInIt() {
    fixture.send(1, "silent", "timer 2 100");
    for (int round = 0; round < 20; round++) {
      repeatStalls(600, 6_000);
      fixture.send(1, "reporting", "timer 1 7000");
      fixture.pauseMillis(8_000);
      fixture.advanceMillis(7_500);
      fixture.send(1, "reporting", "timer 1 7000");
    }

    assertThat(fixture.readOutputs()).containsExactly("timer2");
  }

  @Test
  void leaderThatCannotCommitIsInAnOutage() {
    fixture.send(1, "reporting", REPORT);
    fixture.send(1, "silent", "timer 2 6000");
    fixture.replica.isStalled = true;
    fixture.advanceMillis(8_000);
    fixture.replica.isStalled = false;

    assertRetriedReportPrecedesTimers(8_000);
  }

  @ParameterizedTest
  @CsvSource({"BACKLOG_BYTES, 5800", "BACKLOG_BYTES, 6200", "MESSAGES_PER_SECOND, 6200"})
  void outageOfAStreamStartsWithItsFirstRefusal(Quotas.Kind kind, long outageMillis) {
    fixture.send(1, "reporting", REPORT);
    fixture.send(1, "silent", "timer 2 6000");
    fixture.changeCatalog(
        catalog ->
            catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(new Quotas.Limit(kind, 0)))));
    assertThat(fixture.send(1, "reporting", REPORT)).startsWith("QUOTA_EXCEEDED");
    fixture.advanceMillis(outageMillis);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT));

    assertRetriedReportPrecedesTimers(5_000);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "100, false", "0, true", "100, true"})
  void newLeaderHoldsTimersForTheOutageOfAStream(long handoverDelayMillis, boolean isFlushed) {
    fixture.send(1, "reporting", REPORT);
    fixture.send(1, "silent", "timer 2 6000");
    var limit = new Quotas.Limit(Quotas.Kind.MESSAGES_PER_SECOND, 0);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    assertThat(fixture.send(1, "reporting", REPORT)).startsWith("QUOTA_EXCEEDED");
    // Another tenant's entries show the new leader that the partition had no outage.
    for (int index = 0; index < 31; index++) {
      fixture.advanceMillis(200);
      assertThat(fixture.send(2, "k", "append a")).isEqualTo("APPLIED");
    }
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT));
    fixture.advanceMillis(handoverDelayMillis);
    if (isFlushed) {
      fixture.flush();
    }

    fixture.restart();

    assertRetriedReportPrecedesTimers(5_000);
  }

  @ParameterizedTest
  @CsvSource({"capacity, 0", "capacity, 100", "clock, 0", "clock, 100", "stall, 0", "stall, 100"})
  void runningFollowerHoldsTimersForAnOutageOfItsLeader(String cause, long handoverDelayMillis) {
    fixture.send(1, "reporting", REPORT);
    fixture.send(1, "silent", "timer 2 6000");
    fixture.startFollower();
    switch (cause) {
      case "capacity" -> fixture.replica.hasCapacity = false;
      case "clock" -> fixture.replica.clockCheck = () -> false;
      default -> fixture.replica.isStalled = true;
    }
    fixture.runFor(8_000);
    fixture.replica.hasCapacity = true;
    fixture.replica.clockCheck = () -> true;
    fixture.replica.isStalled = false;
    fixture.runFor(handoverDelayMillis);

    fixture.promoteFollower();

    assertRetriedReportPrecedesTimers(7_500);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void flushAndRestartKeepTheHoldOfAPartition(long restartDelayMillis) {
    fixture.send(1, "reporting", REPORT);
    fixture.send(1, "silent", "timer 2 6000");
    fixture.replica.hasCapacity = false;
    fixture.runFor(8_000);
    // The first entry of this term hides the outage from a replica that reads only the store.
    fixture.restart();
    fixture.replica.hasCapacity = true;
    fixture.runFor(restartDelayMillis);
    fixture.flush();

    fixture.restart();

    assertRetriedReportPrecedesTimers(7_500);
  }

  @Test
  void replicaThatStartsFromAFlushKeepsTheHoldAfterAnOutageWithoutALeader() {
    fixture.send(1, "reporting", REPORT);
    fixture.send(1, "silent", "timer 2 6000");
    fixture.epochMillis += 8_000;
    fixture.restart();
    fixture.runFor(100);
    fixture.flush();

    fixture.restart();

    assertRetriedReportPrecedesTimers(7_500);
  }

  @Test
  void restartDoesNotConsumeTheHoldOfAStream() {
    fixture.send(1, "silent", "timer 2 6000");
    var limit = new Quotas.Limit(Quotas.Kind.MESSAGES_PER_SECOND, 0);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    assertThat(fixture.send(1, "reporting", REPORT)).startsWith("QUOTA_EXCEEDED");
    fixture.runFor(15_000);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT));
    fixture.runFor(300);

    fixture.epochMillis += 4_000;
    fixture.restart();

    fixture.runFor(8_000);
    assertThat(fixture.readOutputs()).as("outputs during the hold").isEmpty();
    fixture.runFor(3_000);
    assertThat(fixture.readOutputs()).containsExactly("timer2");
  }

  @Test
  void flushAndRestartDoNotRepeatAFinishedHold() {
    fixture.send(1, "k", "timer 1 20000");
    fixture.changeCatalog(catalog -> catalog.setHeld(1, true));
    fixture.submit(1, "other", "append a");
    fixture.runFor(4_000);
    fixture.changeCatalog(catalog -> catalog.setHeld(1, false));
    fixture.replica.hasCapacity = false;
    fixture.runFor(4_000);
    fixture.replica.hasCapacity = true;
    fixture.runFor(11_000);
    fixture.send(2, "k", "append a");
    fixture.flush();

    fixture.restart();

    fixture.runFor(1_100);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @Test
  void outageThatSpansAHandoverIsHeldForItsWholeDuration() {
    fixture.send(1, "reporting", REPORT);
    fixture.send(1, "silent", "timer 2 6000");
    fixture.startFollower();
    fixture.replica.hasCapacity = false;
    int entryCount = fixture.replica.log.size();
    fixture.runFor(4_000);
    assertThat(fixture.replica.log).hasSize(entryCount + 1);
    fixture.promoteFollower();
    fixture.runFor(4_000);
    fixture.replica.hasCapacity = true;

    assertRetriedReportPrecedesTimers(7_500);
  }

  @Test
  void untrustedClockAfterIdleTimeIsHeldForItsWholeDuration() {
    fixture.send(1, "reporting", "timer 1 18000");
    fixture.send(1, "silent", "timer 2 18000");
    fixture.startFollower();
    fixture.runFor(12_000);
    fixture.replica.clockCheck = () -> false;
    fixture.runFor(8_000);
    fixture.replica.clockCheck = () -> true;

    fixture.promoteFollower();

    assertRetriedReportPrecedesTimers(7_500);
  }

  @Test
  void idleTimeBeforeAnUntrustedClockIsNoOutage() {
    fixture.send(1, "k", "timer 1 13500");
    fixture.startFollower();
    fixture.runFor(12_000);
    fixture.replica.clockCheck = () -> false;
    fixture.runFor(1_000);
    fixture.replica.clockCheck = () -> true;

    fixture.promoteFollower();

    fixture.runFor(3_000);
    assertThat(fixture.readOutputs()).as("outputs after a short outage").containsExactly("timer1");
  }

  @Test
  void runningFollowerDoesNotRepeatAFinishedHold() {
    fixture.send(1, "k", "timer 1 20000");
    fixture.startFollower();
    fixture.replica.hasCapacity = false;
    fixture.runFor(8_000);
    fixture.replica.hasCapacity = true;
    fixture.runFor(11_000);

    fixture.promoteFollower();

    fixture.runFor(1_100);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @Test
  void restoreIsAnOutageOfItsStreams() {
    fixture.send(1, "reporting", "timer 1 100");
    fixture.send(1, "silent", "timer 2 100");
    fixture.changeCatalog(catalog -> catalog.finishRestore(1, fixture.epochMillis));

    assertRetriedReportPrecedesTimers(9_900);
  }

  @Test
  void restoreDoesNotEndTheHoldOfAnEarlierRestore() {
    fixture.changeCatalog(catalog -> catalog.finishRestore(1, fixture.epochMillis));
    fixture.send(1, "silent", "timer 2 100");
    fixture.changeCatalog(catalog -> catalog.finishRestore(2, fixture.epochMillis));

    fixture.runFor(5_000);
    assertThat(fixture.readOutputs()).isEmpty();

    fixture.runFor(7_000);
    assertThat(fixture.readOutputs()).hasSize(1);
  }

  @Test
  void restoreHoldsNoTimerOfAnEarlierRestore() {
    fixture.changeCatalog(catalog -> catalog.finishRestore(1, fixture.epochMillis - 3_600_000));
    fixture.send(1, "silent", "timer 2 100");
    fixture.changeCatalog(catalog -> catalog.finishRestore(2, fixture.epochMillis));

    fixture.runFor(1_000);

    assertThat(fixture.readOutputs()).hasSize(1);
  }

  @Test
  void timerDoesNotOvertakeAMessageThatWaitsForItsTurn() {
    fixture.send(1, "reporting", "timer 1 1000");
    Quotas.Limit rate = new Quotas.Limit(Quotas.Kind.MESSAGES_PER_SECOND, 30);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(rate))));
    for (int index = 0; index < 140; index++) {
      fixture.submit(1, "busy", "size 1");
    }
    long report = fixture.submit(1, "reporting", REPORT);

    fixture.runFor(4_900);

    assertThat(fixture.getOutcome(report)).isEqualTo("APPLIED");
    assertThat(fixture.readOutputs()).isEmpty();
  }

  private void assertRetriedReportPrecedesTimers(long retryDelayMillis) {
    fixture.advanceMillis(retryDelayMillis);
    fixture.send(1, "reporting", REPORT);
    fixture.advanceMillis(2_000);
    assertThat(fixture.readOutputs()).containsExactly("timer2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void clockThatStepsJustAfterItsCheckIsNotRecorded(int checkCount) {
    long realMillis = fixture.epochMillis;
    AtomicInteger remainingCount = new AtomicInteger(checkCount);
    fixture.replica.clockCheck =
        () -> {
          boolean isTrusted = fixture.epochMillis == realMillis;
          fixture.epochMillis =
              realMillis + (remainingCount.decrementAndGet() == 0 ? HOUR_MILLIS : 0);
          return isTrusted;
        };

    fixture.send(1, "k", "emit x");

    assertThat(fixture.call(new ReadOutputs(1, null, 0, 0)).outputs())
        .extracting(Output::timeMillis)
        .containsExactly(realMillis);
  }

  @Test
  void idlePartitionFiresOnTime() {
    fixture.send(1, "k", "timer 1 60000");
    fixture.advanceMillis(59_999);
    assertThat(fixture.readOutputs()).isEmpty();
    fixture.advanceMillis(1);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
  }

  @Test
  void timersKeepFiringAfterAJumpIsCorrected() {
    recordTimeAnHourAhead();
    fixture.send(1, "k", "timer 1 11000");

    fixture.advanceMillis(11_000);
    assertThat(fixture.readOutputs()).containsExactly("ahead");
    fixture.advanceMillis(1_100);
    assertThat(fixture.readOutputs()).containsExactly("ahead", "timer1");
  }

  @Test
  void longTimerProgressesAcrossLeadersWhileTimeIsAhead() {
    recordTimeAnHourAhead();
    fixture.send(1, "k", "timer 1 60000");
    for (int term = 0; term < 3; term++) {
      fixture.advanceMillis(30_000);
      fixture.restart();
    }

    assertThat(fixture.readOutputs()).containsExactly("ahead", "timer1");
  }

  @Test
  void recordedTimeNeverDecreasesAndRejoinsTheWallClock() {
    fixture.epochMillis += 10_000;
    fixture.send(1, "k", "emit ahead");
    fixture.epochMillis -= 10_000;
    for (int step = 0; step < 13; step++) {
      fixture.advanceMillis(10_000);
      fixture.send(1, "k", "emit later");
    }

    List<Long> times =
        fixture.call(new ReadOutputs(1, null, 0, 0)).outputs().stream()
            .map(Output::timeMillis)
            .toList();
    assertThat(times).isSorted().doesNotHaveDuplicates().endsWith(fixture.epochMillis);
  }

  private void repeatStalls(long stallMillis, long totalMillis) {
    for (long elapsedMillis = 0; elapsedMillis < totalMillis; elapsedMillis += stallMillis) {
      fixture.pauseMillis(stallMillis);
    }
  }

  private void recordTimeAnHourAhead() {
    fixture.epochMillis += HOUR_MILLIS;
    fixture.send(1, "k", "emit ahead");
    fixture.epochMillis -= HOUR_MILLIS;
  }
}
