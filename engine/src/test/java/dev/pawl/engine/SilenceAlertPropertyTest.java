package dev.pawl.engine;

import static dev.pawl.engine.FakeCatalog.LAST_STREAM_ID;
import static dev.pawl.engine.FakeCatalog.NEXT_STREAM_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.Sources;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A key whose sender keeps retrying gets no silence alert, whatever refuses or delays its messages,
 * in the stream that it sends to and in the later stages of a pipeline.
 */
@Tag("slow")
class SilenceAlertPropertyTest {
  private static final long STEP_MILLIS = 50;
  private static final long REPORT_INTERVAL_MILLIS = 500;

  /** Longer than the silence that raises an alert. */
  private static final long MAX_BACKOFF_MILLIS = 9_000;

  private static final String REPORT = "size 10; timer 1 2000";

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);
  private final List<Tracker> trackers =
      IntStream.range(0, 3).mapToObj(index -> new Tracker("tracker-" + index)).toList();
  private String report = REPORT;
  private SplittableRandom random;
  private long lastSequence;

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyTheSilentKeyAlerts(int seed) {
    random = new SplittableRandom(seed);
    fixture.changeCatalog(catalog -> catalog.resetModule(NEXT_STREAM_ID));
    fixture.sendSequenced("silent", ++lastSequence, "size 10; timer 2 5000");
    runFaults(this::startFault);

    assertThat(fixture.readOutputs()).as("alerts").containsExactly("timer2");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyTheSilentKeyAlertsInLaterStages(int seed) {
    random = new SplittableRandom(seed);
    fixture.catalog.resetModule(NEXT_STREAM_ID);
    fixture.changeCatalog(catalog -> catalog.resetModule(LAST_STREAM_ID));
    String stageScript = "size 10,timer 1 2000";
    report = "send next KEY " + stageScript + ",send last KEY size 10,send last KEY timer 1 2000";
    fixture.sendSequenced("silent", ++lastSequence, "send next silent size 10,timer 2 5000");
    runFaults(random.nextInt(4) == 0 ? this::startFault : this::startForwardingFault);

    assertThat(fixture.readOutputs(NEXT_STREAM_ID)).as("second stage").containsExactly("timer2");
    assertThat(fixture.readOutputs(LAST_STREAM_ID)).as("third stage").isEmpty();
  }

  private void runFaults(Runnable faultStarter) {
    runTrackers(1_000);
    for (int round = 0; round < 6; round++) {
      IntStream.range(0, random.nextInt(1, 3)).forEach(_ -> faultStarter.run());
      runTrackers(random.nextBoolean() ? random.nextInt(600) : random.nextInt(15_000));
      restartAtRandom();
      endFaults();
      runTrackers(random.nextInt(300));
      restartAtRandom();
      runTrackers(random.nextInt(12_000));
    }
    runTrackers(25_000);
  }

  private void startForwardingFault() {
    switch (random.nextInt(5)) {
      case 0 -> fixture.isForwardFrameLost = _ -> true;
      case 1 -> fixture.changeCatalog(catalog -> catalog.setHeld(NEXT_STREAM_ID, true));
      case 2 -> {
        setQuota(Quotas.Kind.INSTANCE_COUNT, 2);
        submitMessages(1, "silent", "send next key-" + lastSequence + " size 1");
      }
      case 3 -> {
        // Every message is applied, but the trackers' messages are far behind in the outbox.
        setQuota(Quotas.Kind.MESSAGES_PER_SECOND, 50);
        submitMessages(2, "silent", "send next busy size 1;".repeat(200) + "log sent");
      }
      default -> startFault();
    }
  }

  private void startFault() {
    switch (random.nextInt(11)) {
      case 0 -> setQuota(Quotas.Kind.MESSAGES_PER_SECOND, 0);
      case 1 -> setQuota(Quotas.Kind.TIMER_COUNT, 2);
      case 2 -> setQuota(Quotas.Kind.STATE_BYTES, random.nextInt(20, 200));
      case 3 -> setQuota(Quotas.Kind.BACKLOG_BYTES, 0);
      case 4 -> {
        setQuota(Quotas.Kind.MESSAGES_PER_SECOND, 10);
        submitMessages(100, "busy", "size 1");
      }
      case 5 -> {
        // The rollout's dead letters refuse only the keys in its share.
        setQuota(Quotas.Kind.BACKLOG_BYTES, 4_000);
        startRollout();
        trackers.forEach(tracker -> submitMessages(20, tracker.key, "trap bug"));
      }
      case 6 -> {
        // A forwarded message waits for instance-count, while dead letters refuse clients.
        var limits =
            List.of(
                new Quotas.Limit(Quotas.Kind.INSTANCE_COUNT, 1),
                new Quotas.Limit(Quotas.Kind.BACKLOG_BYTES, 1_000));
        fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(limits)));
        submitMessages(1, "silent", "send next key-" + lastSequence + " size 1");
        submitMessages(20, "silent", "trap bug");
      }
      case 7 -> fixture.changeCatalog(catalog -> catalog.setHeld(1, true));
      case 8 -> fixture.replica.tenantLimitBytes = 1;
      case 9 -> fixture.replica.hasCapacity = false;
      default -> {
        fixture.replica.hasCapacity = false;
        fixture.replica.isOutOfSpace = true;
      }
    }
  }

  private void startRollout() {
    fixture.catalog.addVersion(1, number -> new Version(number, "v", 0, 0, 1, 0, 0, 0, false));
    int number = fixture.catalog.findStream(1).modules().getFirst().getCurrentVersion().number();
    var rollout = new Rollout(number, number - 1, 60, Rollout.State.RUNNING, null);
    fixture.changeCatalog(catalog -> catalog.setRollout(1, rollout));
  }

  private void endFaults() {
    fixture.replica.hasCapacity = true;
    fixture.replica.isOutOfSpace = false;
    fixture.replica.tenantLimitBytes = Long.MAX_VALUE;
    fixture.isForwardFrameLost = _ -> false;
    fixture.catalog.setHeld(NEXT_STREAM_ID, false);
    fixture.catalog.setHeld(1, false);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT));
    fixture
        .listDeadLetters()
        .forEach(letter -> fixture.call(new ResubmitDeadLetter(1, letter.sequence(), true)));
  }

  private void setQuota(Quotas.Kind kind, long limit) {
    var limits = List.of(new Quotas.Limit(kind, limit));
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(limits)));
  }

  private void submitMessages(int count, String key, String script) {
    IntStream.range(0, count).forEach(_ -> submitMessage(key, script));
  }

  private long submitMessage(String key, String script) {
    return fixture.submitSequenced(key, Sources.NO_SEQUENCE, 0, ++lastSequence, script);
  }

  private void restartAtRandom() {
    if (random.nextInt(3) == 0) {
      if (random.nextBoolean()) {
        fixture.flush();
      }
      fixture.epochMillis += random.nextBoolean() ? 0 : random.nextInt(8_000);
      fixture.restart();
      trackers.forEach(Tracker::onConnectionClosed);
    }
  }

  private void runTrackers(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
      trackers.forEach(Tracker::sendIfDue);
      fixture.pauseMillis(STEP_MILLIS);
      trackers.forEach(Tracker::pollOutcome);
    }
  }

  /** Its delays count only while the partition has a leader. */
  private final class Tracker {
    private static final long NO_REQUEST = -1;

    private final String key;
    private long requestId = NO_REQUEST;
    private long delayMillis;

    Tracker(String key) {
      this.key = key;
    }

    void sendIfDue() {
      delayMillis -= STEP_MILLIS;
      if (requestId == NO_REQUEST && delayMillis <= 0) {
        requestId = submitMessage(key, report.replace("KEY", key));
      }
    }

    void pollOutcome() {
      if (requestId != NO_REQUEST && fixture.isAnswered(requestId)) {
        boolean isApplied = fixture.getOutcome(requestId).equals("APPLIED");
        delayMillis = isApplied ? REPORT_INTERVAL_MILLIS : random.nextLong(MAX_BACKOFF_MILLIS);
        requestId = NO_REQUEST;
      }
    }

    void onConnectionClosed() {
      requestId = NO_REQUEST;
    }
  }
}
