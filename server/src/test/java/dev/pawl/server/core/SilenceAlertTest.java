package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.NodeRequest.ReportRefusal;
import dev.pawl.protocol.Quotas;
import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A key whose messages Pawl delays gets no silence alert, and a silent key gets one. */
@Tag("slow")
class SilenceAlertTest {
  private static final String TENANT = "acme";
  private static final String KEY = "10";

  /** Alerts 6 s after the last message. The state has one byte, and one more for each alert. */
  private static final String SILENCE_WAT =
      """
      (module
        (import "pawl" "now_millis" (func $now_millis (result i64)))
        (import "pawl" "state_size" (func $state_size (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (if (i32.eqz (call $state_size)) (then (call $state_resize (i32.const 1))))
          (call $timer_set (i32.const 1) (i64.add (call $now_millis) (i64.const 6000))))
        (func (export "on_timer") (param i32)
          (call $state_resize (i32.add (call $state_size) (i32.const 1)))
          (call $emit (i32.const 0) (i32.const 1))))
      """;

  /** An empty message starts a summary each second. Any other emits 60,000 bytes. */
  private static final String SUMMARY_WAT =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "now_millis" (func $now_millis (result i64)))
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
        (memory (export "memory") 1)
        (data (i32.const 0) "counts10")
        (func $set_timer (call $timer_set (i32.const 1) (i64.add (call $now_millis) (i64.const 1000))))
        (func (export "on_message")
          (if (call $input_size)
            (then (call $emit (i32.const 0) (i32.const 60000)))
            (else (call $set_timer))))
        (func (export "on_timer") (param i32)
          (call $send (i32.const 0) (i32.const 6) (i32.const 6) (i32.const 2) (i32.const 0) (i32.const 0))
          (call $set_timer)))
      """;

  /** Forwards an empty message. Any other emits 60,000 bytes. */
  private static final String FORWARDING_WAT =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
        (memory (export "memory") 1)
        (data (i32.const 0) "counts10")
        (func (export "on_message")
          (if (call $input_size)
            (then (call $emit (i32.const 0) (i32.const 60000)))
            (else
              (call $send (i32.const 0) (i32.const 6) (i32.const 6) (i32.const 2) (i32.const 0) (i32.const 0))))))
      """;

  private TestCluster cluster;
  private TestStream alerting;
  private int sourceCount;

  @Test
  @ExpectedFailure(value = "suspects/03", message = "alerts of the refused key")
  void refusalByANodeThatCannotReachTheLeaderHoldsTimers() {
    createCluster(3, 3);
    int leaderId = getLeaderId(alerting, KEY);
    int refusingId = leaderId % 3 + 1;
    int streamId = cluster.callCatalog(new DescribeStream(TENANT, "counts")).id();
    assertThat(sendMessage(alerting, KEY, "")).isTrue();

    cluster.cutLink(refusingId, leaderId);
    for (int attempt = 0; attempt < 20; attempt++) {
      cluster.callNode(refusingId, new ReportRefusal(streamId));
      cluster.events.runFor(1_000);
    }

    assertThat(countAlerts(KEY)).as("alerts of the refused key").isZero();
  }

  @Test
  @ExpectedFailure(value = "suspects/04", message = "alerts of the retried key")
  void senderThatMeetsARestartingNodeHasTimeToRetry() {
    createCluster(3, 3);
    int leaderId = getLeaderId(alerting, KEY);
    assertThat(sendMessage(alerting, KEY, "")).isTrue();
    cluster.events.runFor(1_000);

    cluster.await(cluster.findProcess(leaderId).node.prepareStop());
    cluster.killProcess(leaderId);
    // The next message finds the node's port closed at the end of this time.
    cluster.events.runFor(3_000);
    cluster.start(leaderId);
    cluster.events.runFor(9_000);
    assertThat(sendMessage(alerting, KEY, "")).isTrue();

    assertThat(countAlerts(KEY)).as("alerts of the retried key").isZero();
  }

  @Test
  @ExpectedFailure(value = "suspects/05", message = "alerts of the silent key")
  void laterStageAlertsWhileAFollowerCannotReachTheLeaderOfAnEarlierOne() {
    createCluster(3, 3);
    TestStream inputs =
        new TestStream(cluster, TENANT, "inputs", ForwardingAfterLossTest.RELAY_WAT);
    int senderId = getLeaderId(inputs, KEY);
    String silentKey =
        findKey(alerting, partition -> getLeaderIdsByGroup().get(partition) != senderId);
    int followerId = 6 - senderId - getLeaderId(alerting, silentKey);
    assertThat(sendMessage(inputs, KEY, silentKey)).isTrue();
    cluster.events.runFor(1_000);

    cluster.cutLink(senderId, followerId);
    cluster.events.runFor(60_000);

    assertThat(countAlerts(silentKey)).as("alerts of the silent key").isOne();
  }

  @Test
  @ExpectedFailure(value = "suspects/18", message = "alerts of the later stage")
  void pausedTimersOfAnEarlierStageHoldThoseOfALaterOne() {
    createCluster(1, 1);
    TestStream summaries = new TestStream(cluster, TENANT, "summaries", SUMMARY_WAT);
    setQuota(Quotas.Kind.BACKLOG_BYTES, 50_000);
    assertThat(sendMessage(summaries, KEY, "")).isTrue();
    cluster.events.runFor(10_000);
    assertThat(countAlerts(KEY)).isZero();

    assertThat(sendMessage(summaries, "bulk", "x")).isTrue();
    cluster.events.runFor(15_000);

    assertThat(countAlerts(KEY)).as("alerts of the later stage").isZero();
  }

  @Test
  @ExpectedFailure(value = "review2/01", message = "alerts of the later stage")
  void refusalInAPartitionThatHasNeverForwardedHoldsTheLaterStage() {
    createCluster(1, 4);
    TestStream inputs = new TestStream(cluster, TENANT, "inputs", FORWARDING_WAT);
    setQuota(Quotas.Kind.BACKLOG_BYTES, 800_000);
    String refusedKey =
        findKey(
            inputs,
            partition ->
                partition != inputs.getPartition(KEY) && partition != alerting.getPartition(KEY));
    // The outputs fill that partition's share of the quota, and all that it can borrow.
    for (int index = 0; index < 40; index++) {
      sendMessage(inputs, refusedKey, "x");
      cluster.events.runFor(500);
    }
    assertThat(sendMessage(inputs, KEY, "")).isTrue();

    for (int attempt = 0; attempt < 15; attempt++) {
      assertThat(sendMessage(inputs, refusedKey, "")).isFalse();
      cluster.events.runFor(1_000);
    }

    assertThat(countAlerts(KEY)).as("alerts of the later stage").isZero();
  }

  private void createCluster(int nodeCount, int partitionCount) {
    cluster = TestCluster.createHealthy(nodeCount, partitionCount);
    alerting = new TestStream(cluster, TENANT, "counts", SILENCE_WAT);
    // Leaders are balanced, and the holds of the start have ended.
    cluster.events.runFor(30_000);
  }

  /** Returns whether the message is acknowledged. */
  private boolean sendMessage(TestStream stream, String key, String payload) {
    stream.setSource("source-" + sourceCount++);
    return stream.sendMessages(0, List.of(key), payload) == 1;
  }

  private int countAlerts(String key) {
    return alerting.getState(key).length - 1;
  }

  private void setQuota(Quotas.Kind kind, long limit) {
    cluster.callCatalog(new SetQuotas(TENANT, List.of(new Quotas.Limit(kind, limit))));
    cluster.events.runFor(100);
  }

  private int getLeaderId(TestStream stream, String key) {
    return getLeaderIdsByGroup().get(stream.getPartition(key));
  }

  private List<Integer> getLeaderIdsByGroup() {
    return cluster.waitUntil(_ -> true).leaderIdsByGroup();
  }

  private static String findKey(TestStream stream, IntPredicate isExpectedPartition) {
    return IntStream.range(10, 100)
        .mapToObj(Integer::toString)
        .filter(key -> isExpectedPartition.test(stream.getPartition(key)))
        .findFirst()
        .orElseThrow();
  }
}
