package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A partition at a limit refuses the tenants that have caused it, and makes progress. */
@Tag("slow")
class SharedLimitsTest {
  private static final long MIB = 1 << 20;

  @Test
  @ExpectedFailure(value = "suspects/06", message = "alerts of the silent keys")
  void keyThatIsRefusedAtInstanceCountLetsOthersAlertAndExpire() {
    PartitionFixture fixture = new PartitionFixture(MIB);
    fixture.changeCatalog(
        catalog ->
            catalog.setQuotas(
                Quotas.DEFAULT.withLimits(
                    List.of(new Quotas.Limit(Quotas.Kind.INSTANCE_COUNT, 10)))));
    String script = "size 1; timer " + ScriptedGuests.ALERTING_EXPIRY_TIMER_ID + " 5000";
    for (int index = 0; index < 10; index++) {
      assertThat(fixture.send(1, "silent-" + index, script)).isEqualTo("APPLIED");
    }
    assertThat(fixture.send(1, "new", "size 1")).startsWith("QUOTA_EXCEEDED");

    for (int attempt = 0; attempt < 18; attempt++) {
      fixture.runFor(5_000);
      fixture.send(1, "new", "size 1");
    }

    assertThat(fixture.readOutputs()).as("alerts of the silent keys").hasSize(10);
    assertThat(fixture.send(1, "new", "size 1")).isEqualTo("APPLIED");
  }

  /** Pairs of streams stand for the outboxes of other partitions, which take a mark each too. */
  @Test
  @ExpectedFailure(value = "limits/07", message = "forwarded messages that have applied")
  void messagesOfManyOutboxesApplyWhileTheNodeHasFreeMemory() {
    PartitionFixture fixture = createFixture(900 * MIB, 4_096);
    int streamCount = 50;
    fixture.changeCatalog(catalog -> catalog.addStreamsWithModules(streamCount));
    int[] streamIds =
        IntStream.rangeClosed(1, streamCount)
            .map(index -> FakeCatalog.LAST_STREAM_ID + index)
            .toArray();
    String script =
        IntStream.range(0, streamCount)
            .mapToObj(index -> "send stage-" + index + " total append x")
            .collect(joining(";"));

    int expectedCount = 0;
    for (int streamId : streamIds) {
      // A refused client is told so, and only an acknowledged message must arrive.
      expectedCount += fixture.send(streamId, "k", script).equals("APPLIED") ? streamCount : 0;
    }
    fixture.advanceMillis(60_000);

    assertThat(
            IntStream.of(streamIds)
                .map(id -> fixture.call(new GetInstance(id, "m", "total")).state().length)
                .sum())
        .as("forwarded messages that have applied")
        .isEqualTo(expectedCount);
  }

  @Test
  @ExpectedFailure(value = "capacity/03", message = "message of a tenant with no mark")
  void idempotencyKeysOfManyTenantsLeaveRoomForAnother() {
    PartitionFixture fixture = createFixture(286 * MIB, 240);
    int[] streamIds = IntStream.range(100, 115).toArray();
    fixture.changeCatalog(catalog -> IntStream.of(streamIds).forEach(catalog::resetModule));

    for (int streamId : streamIds) {
      long keyId = 0;
      Failure refusal;
      do {
        keyId += 2;
        refusal =
            fixture.awaitFailure(fixture.submitCall(new ClaimIdempotencyKey(streamId, keyId, 1)));
      } while (refusal == null);
      assertThat(refusal.code()).as(refusal.message()).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    }

    assertThat(fixture.send(1, "k", "append a"))
        .as("message of a tenant with no mark")
        .isEqualTo("APPLIED");
  }

  @Test
  @ExpectedFailure(value = "capacity/08", message = "message of the larger tenant")
  void nearlyFullVolumeRefusesTheLargestTenantAlsoIfItsDataIsInKeys() {
    PartitionFixture fixture = new PartitionFixture(64 * MIB);
    for (int index = 0; index < 500; index++) {
      assertThat(fixture.send(1, index + "k".repeat(1_000), "size 1")).isEqualTo("APPLIED");
    }
    for (int index = 0; index < 3; index++) {
      assertThat(fixture.send(2, "k" + index, "size 50000")).isEqualTo("APPLIED");
    }

    fixture.replica.tenantLimitBytes = 100_000;
    fixture.runTurns(1);

    assertThat(fixture.send(2, "new", "size 1")).startsWith("QUOTA_EXCEEDED");
    assertThat(fixture.send(1, "new", "size 1"))
        .as("message of the larger tenant")
        .startsWith("QUOTA_EXCEEDED");
  }

  @Test
  @ExpectedFailure(value = "features/16", message = "results of the other tenant's rebuild")
  void longBacktestsBlockNoRebuildOfAnotherTenant() {
    PartitionFixture fixture = createFixture(286 * MIB, 1);
    int[] streamIds = IntStream.range(100, 103).toArray();
    fixture.changeCatalog(catalog -> IntStream.of(streamIds).forEach(catalog::resetModule));
    fixture.advanceMillis(10);
    long sinceMillis = fixture.epochMillis;
    fixture.send(1, "k", "append a");
    for (int streamId : streamIds) {
      IntStream.range(0, 300).forEach(index -> fixture.send(streamId, "k" + index, "$version"));
    }
    // Each of the 300 keys takes many turns.
    CandidateCode code = new CandidateCode("burn 4000000".getBytes(UTF_8), Bytes.EMPTY);
    List<BacktestModule> backtests = new ArrayList<>();
    for (int streamId : streamIds) {
      backtests.add(
          new BacktestModule(
              streamId, "m", PartitionRequest.UNCHECKED, sinceMillis, 1, code, Bytes.EMPTY));
    }
    RebuildInstances rebuild =
        new RebuildInstances(1, "m", "k", false).withConfig(RebuildConfig.CURRENT);

    readBacktestPages(fixture, backtests, code);

    long deadlineMillis = fixture.epochMillis + 30_000;
    RebuildPage page = new RebuildPage(List.of(), Bytes.EMPTY);
    while (page.results().isEmpty() && fixture.epochMillis < deadlineMillis) {
      readBacktestPages(fixture, backtests, code);
      RebuildInstances request = rebuild.withPageToken(page.nextPageToken());
      page = awaitReply(fixture, fixture.submitCall(request), request);
    }

    assertThat(page.results()).as("results of the other tenant's rebuild").hasSize(1);
  }

  /** Runs {@code requests} at the same time, and replaces each by that of its next page. */
  private static void readBacktestPages(
      PartitionFixture fixture, List<BacktestModule> requests, CandidateCode code) {
    List<Long> requestIds = requests.stream().map(fixture::submitCall).toList();
    for (int index = 0; index < requests.size(); index++) {
      BacktestPage page = awaitReply(fixture, requestIds.get(index), requests.get(index));
      assertThat(page.nextPageToken()).isNotEmpty();
      requests.set(index, requests.get(index).createNext(page, code));
    }
  }

  private static <R extends Record> R awaitReply(
      PartitionFixture fixture, long requestId, PartitionRequest<R> request) {
    while (!fixture.isAnswered(requestId)) {
      fixture.pauseMillis(25);
    }
    return fixture.getReply(requestId, request);
  }

  /** Divides {@code pinnedBytes} as a node does, which has {@code replicaCount} replicas. */
  private static PartitionFixture createFixture(long pinnedBytes, int replicaCount) {
    long markBytes = pinnedBytes / 5 * 2;
    NodeMemory memory =
        new NodeMemory(
            new NodeMemory.Capacities(
                pinnedBytes, pinnedBytes, markBytes, markBytes / 2, 40 * MIB, 1),
            () -> 0);
    memory.addReplicas(replicaCount - 1);
    return new PartitionFixture(() -> new EngineConfig(64 * MIB, 64 * MIB, 1, memory));
  }
}
