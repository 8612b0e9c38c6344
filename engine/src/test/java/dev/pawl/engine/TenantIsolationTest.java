package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.AwaitRevision;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.CheckStream;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetSoleBacklog;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.QueryInstances;
import dev.pawl.protocol.PartitionRequest.ReadLogs;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.InstanceQuery;
import dev.pawl.protocol.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantIsolationTest {
  private static final long REFUSAL_HOLD_MILLIS = 11_000;
  private static final long UNLIMITED = 1L << 40;

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void tenantOverItsFuelWaitsWhileAnotherGoesOn() {
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.FUEL_PER_SECOND, 1_000_000);
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    assertThat(fixture.send(1, "k", "burn 100000")).isEqualTo("APPLIED");
    long throttled = fixture.submit(1, "k", "append a");
    long other = fixture.submit(2, "k", "append a");
    fixture.runTurns(100);

    assertThat(fixture.getOutcome(other)).isEqualTo("APPLIED");
    assertThat(fixture.getOutcome(throttled)).isEqualTo("PENDING");
    fixture.advanceMillis(200);
    assertThat(fixture.getOutcome(throttled)).isEqualTo("APPLIED");
  }

  @Test
  void largeCheckpointsAreThrottledOnlyWhileTheLoopIsShared() {
    String script = "emit x;".repeat(200);
    for (int count = 0; count < 10; count++) {
      assertThat(fixture.send(1, "k", script)).isEqualTo("APPLIED");
    }

    fixture.send(2, "k", "append a");
    long last = 0;
    for (int count = 0; count < 10; count++) {
      last = fixture.submit(1, "k", script);
    }

    assertThat(fixture.send(2, "k", "append b")).isEqualTo("APPLIED");
    assertThat(fixture.getOutcome(fixture.await(last))).isEqualTo("PENDING");
    for (int count = 0; count < 10; count++) {
      fixture.advanceMillis(20);
    }
    assertThat(fixture.getOutcome(last)).isEqualTo("APPLIED");
  }

  @Test
  void fullDeadLettersRefuseIntakeAndPauseTimersButAreNeverDropped() {
    setQuotas(UNLIMITED, 200);
    fixture.send(1, "k", "timer 1 10");
    fixture.send(1, "k", "trap first");
    fixture.send(1, "k", "trap second");
    fixture.advanceMillis(100);

    assertThat(fixture.send(1, "k", "trap third")).contains("backlog-bytes", "dead letters");
    assertThat(fixture.send(2, "k", "trap other")).isEqualTo("APPLIED");
    assertThat(fixture.readOutputs()).isEmpty();
    assertThat(fixture.getError(new ResubmitDeadLetter(1, 1, false)))
        .isEqualTo(ErrorCode.CALLBACK_TRAPPED);
    assertThat(fixture.listDeadLetters())
        .extracting(DeadLetter::reason)
        .containsExactly("second", "first");

    fixture.call(new ResubmitDeadLetter(1, 2, true));
    fixture.advanceMillis(REFUSAL_HOLD_MILLIS);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
    assertThat(fixture.send(1, "k", "append a")).isEqualTo("APPLIED");
  }

  @Test
  void fullDeadLettersOfOneStreamRefuseNoMessageOfAnother() {
    fixture.changeCatalog(catalog -> catalog.resetModule(FakeCatalog.NEXT_STREAM_ID));
    setQuotas(UNLIMITED, 200);
    fixture.send(1, "k", "trap first");
    fixture.send(1, "k", "trap second");

    assertThat(fixture.send(FakeCatalog.NEXT_STREAM_ID, "k", "append a"))
        .as("a message to another stream")
        .isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @CsvSource({"size 65536, 1", "emit x, 250"})
  void onlyTheTenantThatFillsMemoryWaitsForTheFlush(String command, int repeatCount) {
    fixture.isFlushEnabled = false;
    long request = 0;
    for (int count = 0;
        count < 1_000 && (count == 0 || fixture.getOutcome(request).equals("APPLIED"));
        count++) {
      request = fixture.submit(1, "k" + count, (command + ";").repeat(repeatCount));
      fixture.advanceMillis(20);
      assertThat(fixture.send(2, "k", "append a")).isEqualTo("APPLIED");
      fixture.await(request);
    }
    fixture.advanceMillis(400);

    assertThat(fixture.getOutcome(request)).isEqualTo("PENDING");
    assertThat(fixture.send(2, "k", "emit y")).isEqualTo("APPLIED");
    fixture.flush();
    fixture.advanceMillis(400);
    assertThat(fixture.getOutcome(fixture.await(request))).isEqualTo("APPLIED");
  }

  @Test
  void lowVolumeRefusesOnlyLargeTenants() {
    fixture.send(1, "k", "size 20000; timer 1 10");
    fixture.send(2, "k", "size 2000");
    fixture.replica.tenantLimitBytes = 16_000;
    fixture.runTurns(1);
    fixture.advanceMillis(100);

    assertThat(fixture.send(1, "k", "append a")).contains("QUOTA_EXCEEDED", "nearly full");
    assertThat(fixture.readOutputs()).isEmpty();
    assertThat(fixture.send(2, "k", "append a")).isEqualTo("APPLIED");

    fixture.call(new ChangeInstance(1, "m", "k", Change.DELETE, null));
    assertThat(fixture.send(1, "k", "append a")).isEqualTo("APPLIED");
  }

  @Test
  void failedUpgradesNeverFillTheDeadLetters() {
    setQuotas(UNLIMITED, 1_000);
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "k" + index).toList();
    keys.forEach(key -> fixture.send(1, key, "append a"));
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, "trap upgrade"));

    assertThat(keys).extracting(key -> fixture.send(1, key, "append b")).containsOnly("APPLIED");

    fixture.restart();
    assertThat(keys).extracting(fixture::getState).containsOnly("ab");
    assertThat(fixture.getUsage().failedUpgradeCount()).isEqualTo(keys.size());
    assertThat(fixture.listDeadLetters()).hasSizeBetween(1, 5);
  }

  @Test
  void sourceQuotaRefusalExplainsWhatCounts() {
    fixture.changeCatalog(
        catalog ->
            catalog.setQuotas(
                new Quotas(
                    UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, 0,
                    UNLIMITED)));

    assertThat(fixture.send(1, "k", "append a"))
        .contains("QUOTA_EXCEEDED", "idempotency key of the last 12 minutes", "--source-count");
  }

  @Test
  void stateAndTimerQuotasAreNamedInTheRefusal() {
    fixture.changeCatalog(
        catalog ->
            catalog.setQuotas(
                new Quotas(
                    UNLIMITED, UNLIMITED, UNLIMITED, 100, 1, UNLIMITED, UNLIMITED, UNLIMITED)));
    fixture.send(1, "k", "timer 1 10");
    assertThat(fixture.send(1, "k", "append a")).contains("QUOTA_EXCEEDED", "timer-count");

    fixture.advanceMillis(REFUSAL_HOLD_MILLIS);
    assertThat(fixture.send(1, "k", "size 100")).isEqualTo("APPLIED");
    assertThat(fixture.send(1, "k", "append a")).contains("QUOTA_EXCEEDED", "state-bytes");
  }

  @ParameterizedTest
  @CsvSource({"1, 1000000000, messages-per-second", "1000000, 10, fuel-per-second"})
  void messageThatWaitsTooLongIsRefusedWithItsRateQuota(
      long messagesPerSecond, long fuelPerSecond, String expectedQuota) {
    fixture.changeCatalog(
        catalog ->
            catalog.setQuotas(
                new Quotas(
                    messagesPerSecond,
                    fuelPerSecond,
                    UNLIMITED,
                    UNLIMITED,
                    UNLIMITED,
                    UNLIMITED,
                    UNLIMITED,
                    UNLIMITED)));
    long last = 0;
    for (int count = 0; count < 20; count++) {
      last = fixture.submit(1, "k", "append a");
    }

    for (int count = 0; count < 12; count++) {
      fixture.advanceMillis(500);
    }

    assertThat(fixture.getOutcome(last)).contains("QUOTA_EXCEEDED", expectedQuota);
  }

  @Test
  void instanceQuotaRefusesOnlyNewKeys() {
    setQuotas(1, UNLIMITED);
    fixture.send(1, "old", "append a");
    assertThat(fixture.send(1, "new", "append a"))
        .startsWith("QUOTA_EXCEEDED")
        .contains("instance-count");
    assertThat(fixture.send(1, "old", "size 0")).isEqualTo("APPLIED");
    assertThat(fixture.send(1, "new", "append a")).isEqualTo("APPLIED");
  }

  @Test
  void backlogRefusesIntakeAndPausesTimersUntilCommitted() {
    setQuotas(UNLIMITED, 1);
    fixture.send(1, "k", "emit x; timer 1 10");
    fixture.advanceMillis(100);
    assertThat(fixture.send(1, "k", "append a")).contains("backlog-bytes");
    assertThat(fixture.send(2, "k", "emit y")).isEqualTo("APPLIED");
    assertThat(fixture.readOutputs()).containsExactly("x");

    fixture.call(new CommitCursor(1, "default", 1));
    fixture.advanceMillis(REFUSAL_HOLD_MILLIS);
    assertThat(fixture.readOutputs()).containsExactly("timer1");
    assertThat(fixture.getError(new ReadOutputs(1, null, 0, 0)))
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void tokenReachesNothingOfAnotherTenant() {
    fixture.send(1, "k", "append a; emit x");
    fixture.principal = new Principal(2, Role.ADMIN);
    assertThat(fixture.send(1, "k", "append b")).startsWith("NOT_FOUND");
    List<PartitionRequest<?>> requests =
        List.of(
            new OpenSource(1, 1, 1, null),
            new ClaimIdempotencyKey(1, 2, 3),
            new GetInstance(1, "m", "k"),
            new ListInstances(1, "m", Bytes.EMPTY),
            new QueryInstances(1, "m", InstanceQuery.where("true"), true, Bytes.EMPTY),
            new ChangeInstance(1, "m", "k", Change.DELETE, null),
            new ReplayInstance(1, "m", "k"),
            new ReadOutputs(1, null, 0, 0),
            new CommitCursor(1, "default", 1),
            new GetSoleBacklog(1, "default"),
            new ListDeadLetters(1, 0),
            new ResubmitDeadLetter(1, 1, true),
            new ReadLogs(1),
            new GetUsage(1));
    assertThat(requests).extracting(fixture::getError).containsOnly(ErrorCode.NOT_FOUND);
    assertThat(
            List.<PartitionRequest<?>>of(
                new ReadOutputs(0, null, 0, 0), new GetUsage(0), new AwaitRevision(1)))
        .extracting(fixture::getError)
        .containsOnly(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void rolesLimitTokenWithinItsTenant() {
    fixture.principal = new Principal(1, Role.READ);
    assertThat(fixture.send(1, "k", "append a")).startsWith("PERMISSION_DENIED");
    assertThat(fixture.getError(new ChangeInstance(1, "m", "k", Change.RESET, null)))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    fixture.principal = new Principal(1, Role.SEND);
    assertThat(fixture.getError(new GetInstance(1, "m", "k")))
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void senderCanCheckOnlyItsOwnTenantsStream() {
    fixture.principal = new Principal(1, Role.SEND);
    fixture.call(new CheckStream(1));
    fixture.principal = new Principal(2, Role.SEND);
    assertThat(fixture.getError(new CheckStream(1))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void onlyAConsumerReleasesOutputs() {
    fixture.send(1, "k", "emit alert");
    CommitCursor commit = new CommitCursor(1, "default", 1);

    fixture.principal = new Principal(1, Role.READ);
    assertThat(fixture.getError(commit)).isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(fixture.readOutputs()).containsExactly("alert");

    fixture.principal = new Principal(1, Role.CONSUME);
    assertThat(fixture.send(1, "k", "emit other")).startsWith("PERMISSION_DENIED");
    fixture.call(commit);
    assertThat(fixture.readOutputs()).isEmpty();
  }

  private void setQuotas(long instanceCount, long backlogBytes) {
    fixture.changeCatalog(
        catalog ->
            catalog.setQuotas(
                new Quotas(
                    UNLIMITED,
                    UNLIMITED,
                    instanceCount,
                    UNLIMITED,
                    UNLIMITED,
                    backlogBytes,
                    UNLIMITED,
                    UNLIMITED)));
  }
}
