package dev.pawl.engine;

import static dev.pawl.engine.FakeCatalog.LAST_STREAM_ID;
import static dev.pawl.engine.FakeCatalog.NEXT_STREAM_ID;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Quotas.Kind;
import dev.pawl.protocol.Quotas.Limit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The pipeline from {@code s} through {@code next} to {@code last} drains at every quota. */
class QuotaDeadlockTest {
  private static final List<Integer> STREAM_IDS = List.of(NEXT_STREAM_ID, LAST_STREAM_ID);
  private static final String EXPIRE =
      "size 100,timer " + ScriptedGuests.EXPIRING_TIMER_ID + " 300";
  private static final String COUNT = "send last total append x";

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @BeforeEach
  void createStages() {
    fixture.catalog.resetModule(NEXT_STREAM_ID);
    fixture.changeCatalog(catalog -> catalog.resetModule(LAST_STREAM_ID));
    // A stage passes the placeholder on until a test gives it a script.
    setVersionScript(1, "$version");
    setVersionScript(NEXT_STREAM_ID, "$version");
  }

  @ParameterizedTest
  @CsvSource({"INSTANCE_COUNT, 4", "TIMER_COUNT, 4", "STATE_BYTES, 500"})
  void timersFreeTheQuotaThatFullOutboxesWaitFor(Kind kind, long limit) {
    setQuotas(new Limit(kind, limit), new Limit(Kind.BACKLOG_BYTES, 1_000));
    send(
        IntStream.range(0, 60)
            .mapToObj(index -> "send next trip" + index + " " + EXPIRE + "," + COUNT)
            .collect(joining(";")));

    fixture.runFor(30_000);

    assertThat(getTotal()).isEqualTo(60);
  }

  @ParameterizedTest
  @CsvSource({"INSTANCE_COUNT, 4", "TIMER_COUNT, 4", "STATE_BYTES, 500"})
  void messagesOverdrawAQuotaThatOnlyAlertsFree(Kind kind, long limit) {
    setQuotas(new Limit(kind, limit), new Limit(Kind.BACKLOG_BYTES, 100_000));
    // Each trip has three reports, so every resident instance has one waiting behind a new key.
    send(createTripReports(20, 3, 100));

    fixture.runFor(13_000);
    assertThat(getTotal()).isEqualTo(60);
    assertThat(fixture.send(1, "vehicle", COUNT)).startsWith("QUOTA_EXCEEDED");
    assertThat(fixture.send(2, "other", "size 1")).isEqualTo("APPLIED");
    fixture.restart();
    fixture.runFor(30_000);

    assertThat(countAlerts()).as("one alert for each trip").isEqualTo(20);
    assertThat(send(COUNT)).isOne();
  }

  @Test
  void clientsThatKeepSendingDoNotEnlargeAnOverdraft() {
    setQuotas(new Limit(Kind.INSTANCE_COUNT, 4));
    int appliedCount = 0;
    for (int index = 0; index < 2_400; index++) {
      appliedCount += send("size 1; send next trip" + index + " " + createTripScript(100));
      fixture.runFor(50);
    }
    assertThat(appliedCount).as("messages of the first 11 s").isBetween(200, 220);
    assertThat(getTotal()).isEqualTo(appliedCount);

    fixture.runFor(30_000);

    assertThat(countAlerts()).isEqualTo(appliedCount);
  }

  @Test
  void overdraftEndsAtItsBoundWithNoAlert() {
    setQuotas(new Limit(Kind.STATE_BYTES, 1_000), new Limit(Kind.BACKLOG_BYTES, 100_000));
    send(createTripReports(100, 1, 60_000));

    fixture.runFor(60_000);

    assertThat(getUsage(NEXT_STREAM_ID).stateBytes()).isBetween(1_800_000L, 1_920_000L);
    assertThat(countAlerts()).isZero();
    setQuotas();
    fixture.runFor(30_000);
    assertThat(countAlerts()).isEqualTo(100);
  }

  private static String createTripReports(int tripCount, int reportCount, int stateBytes) {
    return IntStream.range(0, tripCount * reportCount)
        .mapToObj(
            index -> "send next trip" + index % tripCount + " " + createTripScript(stateBytes))
        .collect(joining(";"));
  }

  private static String createTripScript(int stateBytes) {
    return "size %d,timer %d 300,%s"
        .formatted(stateBytes, ScriptedGuests.ALERTING_EXPIRY_TIMER_ID, COUNT);
  }

  private int countAlerts() {
    return fixture.readOutputs(NEXT_STREAM_ID).size();
  }

  @Test
  void deadLettersThatFullOutboxesWaitForCanBeResubmitted() {
    setQuotas(new Limit(Kind.BACKLOG_BYTES, 1_000));
    setVersionScript(LAST_STREAM_ID, "trap bug");
    send("send next depot send last total $version;".repeat(40) + "log sent");
    fixture.runFor(2_000);
    setVersionScript(LAST_STREAM_ID, "append x");

    drain(40);

    assertThat(getTotal()).isEqualTo(40);
  }

  @Test
  void timerFreesTheQuotaOfAForwardedMessageWhileDeadLettersAreFull() {
    refuseClientsWhileAMessageWaits(ScriptedGuests.EXPIRING_TIMER_ID);

    fixture.runFor(5_000);

    assertThat(getTotal()).isOne();
  }

  @Test
  void timerWaitsWhileDeadLettersRefuseItsKeyAndAForwardedMessageWaits() {
    refuseClientsWhileAMessageWaits(1);

    fixture.runFor(5_000);

    assertThat(fixture.readOutputs()).as("alerts of a refused key").isEmpty();
  }

  /** The only instance has a timer, and its message to a new key waits for instance-count. */
  private void refuseClientsWhileAMessageWaits(int timerId) {
    setQuotas(new Limit(Kind.INSTANCE_COUNT, 1), new Limit(Kind.BACKLOG_BYTES, 1_000));
    assertThat(send("size 1; timer " + timerId + " 1000; " + COUNT)).isOne();
    fixture.runFor(100);
    IntStream.range(0, 50).forEach(_ -> send("trap bug"));
    assertThat(fixture.send(1, "vehicle", "timer " + timerId + " 9000")).contains("dead letters");
    assertThat(getTotal()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"emit unread", "trap bug"})
  void backlogOfOneStreamDoesNotStopTheTenantsOthers(String script) {
    setQuotas(new Limit(Kind.BACKLOG_BYTES, 1_000));
    assertThat(fixture.send(LAST_STREAM_ID, "k", "append a")).isEqualTo("APPLIED");

    IntStream.range(0, 200).forEach(_ -> fixture.send(1, "k", script));

    assertThat(fixture.send(LAST_STREAM_ID, "k", "append a"))
        .as("send to another stream")
        .isEqualTo("APPLIED");
  }

  @Test
  void smallStreamsTogetherStayWithinTheReserve() {
    fixture.changeCatalog(catalog -> catalog.addStreamsWithModules(20));
    setQuotas(new Limit(Kind.BACKLOG_BYTES, 1_000));
    List<Integer> streamIds =
        IntStream.rangeClosed(1, 20).mapToObj(index -> LAST_STREAM_ID + index).toList();

    streamIds.forEach(id -> IntStream.range(0, 30).forEach(_ -> fixture.send(id, "k", "emit x")));

    assertThat(
            fixture.call(new GetUsage(PartitionRequest.ALL_STREAMS)).streams().stream()
                .mapToLong(StreamUsage::backlogBytes)
                .sum())
        .isBetween(2_000L, 2_100L);
  }

  @Test
  void timerThatSendsAndRepeatsWaitsAtTheBoundOfTheOutboxes() {
    setQuotas(new Limit(Kind.INSTANCE_COUNT, 1), new Limit(Kind.BACKLOG_BYTES, 1_000));
    fixture.send(
        NEXT_STREAM_ID, "k", "size 1; timer " + (ScriptedGuests.EXPIRING_TIMER_ID + 90_000) + " 0");

    fixture.runFor(400_000);

    assertThat(getUsage(NEXT_STREAM_ID).backlogBytes())
        .isBetween((1 << 20) + 8_000L, (1 << 20) + 8_200L);
    assertThat(listDeadLetters(NEXT_STREAM_ID)).isEmpty();
    assertThat(getUsage(NEXT_STREAM_ID).timerCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1", "50"})
  void expiringTimerFreesTheQuotaBehindAWaitingRepeatingTimer(int senderCount) {
    setQuotas(
        new Limit(Kind.INSTANCE_COUNT, senderCount + 1), new Limit(Kind.BACKLOG_BYTES, 1_000));
    String script = "size 1; timer %d %d";
    int timerId = ScriptedGuests.EXPIRING_TIMER_ID;
    assertThat(fixture.send(NEXT_STREAM_ID, "expiring", script.formatted(timerId, 400_000)))
        .isEqualTo("APPLIED");
    for (int index = 0; index < senderCount; index++) {
      assertThat(
              fixture.send(NEXT_STREAM_ID, "k" + index, script.formatted(timerId + 90_000, 1_000)))
          .isEqualTo("APPLIED");
    }

    fixture.runFor(390_000);
    fixture.flush();
    assertThat(fixture.getError(new GetInstance(LAST_STREAM_ID, "m", "total")))
        .isEqualTo(ErrorCode.NOT_FOUND);
    fixture.runFor(40_000);

    assertThat(getTotal()).as("forwarded messages after the expiry").isPositive();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomPipelineDrainsWithNoDiscardAndNoHigherQuota(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    setQuotas(
        new Limit(Kind.BACKLOG_BYTES, random.nextInt(600, 3_000)),
        new Limit(Kind.INSTANCE_COUNT, random.nextInt(3, 12)),
        new Limit(Kind.TIMER_COUNT, random.nextInt(2, 12)),
        new Limit(Kind.STATE_BYTES, random.nextInt(4_000, 6_000)));
    STREAM_IDS.forEach(streamId -> setVersionScript(streamId, "trap bug"));
    int expectedTotal = 0;
    for (int index = 0; index < 25; index++) {
      StringBuilder script = new StringBuilder("log sent");
      int countedMessageCount = 0;
      for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
        String key = "k" + index + "-" + remaining;
        String trap = random.nextInt(4) == 0 ? "$version," : "";
        int firingCount = random.nextInt(12);
        int timerId = ScriptedGuests.EXPIRING_TIMER_ID + firingCount;
        script.append(
            "; send next %s %ssize %d,timer %d %d,%s; send last %s %s%s"
                .formatted(
                    key,
                    trap,
                    random.nextInt(1, 900),
                    timerId,
                    random.nextInt(2_000),
                    COUNT,
                    key,
                    trap,
                    EXPIRE));
        countedMessageCount += 1 + firingCount;
      }
      expectedTotal += countedMessageCount * send(script.toString());
      fixture.runFor(random.nextInt(200));
    }
    STREAM_IDS.forEach(streamId -> setVersionScript(streamId, "log fixed"));

    drain(expectedTotal);

    assertThat(getTotal()).isEqualTo(expectedTotal).isPositive();
    assertThat(STREAM_IDS).allSatisfy(streamId -> assertThat(listDeadLetters(streamId)).isEmpty());
  }

  /** Resubmits all dead letters each second, while another tenant's messages must apply. */
  private void drain(int expectedTotal) {
    for (int round = 0; round < 600; round++) {
      int letterCount = 0;
      for (int streamId : STREAM_IDS) {
        for (DeadLetter letter : listDeadLetters(streamId)) {
          letterCount++;
          fixture.awaitFailure(
              fixture.submitCall(new ResubmitDeadLetter(streamId, letter.sequence(), false)));
        }
      }
      assertThat(fixture.send(2, "other", "size 1")).isEqualTo("APPLIED");
      if (letterCount == 0 && getTotal() >= expectedTotal) {
        return;
      }
      fixture.runFor(1_000);
    }
  }

  /** Returns 1 if the first stage applied the message, and 0 if it refused it. */
  private int send(String script) {
    return fixture.send(1, "vehicle", script).equals("APPLIED") ? 1 : 0;
  }

  /** Deploys, with no new layout, a version in which {@code $version} stands for {@code script}. */
  private void setVersionScript(int streamId, String script) {
    fixture.changeCatalog(
        catalog ->
            catalog.addVersion(
                streamId, number -> new Version(number, script, 0, 0, 1, 0, 0, 0, false)));
  }

  private void setQuotas(Limit... limits) {
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limits))));
  }

  private int getTotal() {
    return fixture.call(new ListInstances(LAST_STREAM_ID, "m", new byte[0])).instances().stream()
        .filter(instance -> instance.key().equals("total"))
        .mapToInt(instance -> instance.state().length)
        .sum();
  }

  private StreamUsage getUsage(int streamId) {
    return fixture.call(new GetUsage(streamId)).streams().getFirst();
  }

  private List<DeadLetter> listDeadLetters(int streamId) {
    return fixture.call(new ListDeadLetters(streamId, 0)).deadLetters();
  }
}
