package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.AcceptTime;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.AuditEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The audit log has what a request did, also if the reply's type or a restart hides that. */
class AuditOutcomeTest {
  private static final int PARTITION = 1;

  /** Traps on an empty message, and otherwise keeps a state. */
  private static final String WAT =
      """
      (module
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $state_resize (i32.div_u (i32.const 1) (call $input_size)))))
      """;

  private final TestCluster cluster = TestCluster.createHealthy(3, 1);
  private final TestStream stream = new TestStream(cluster, "acme", "s", WAT);
  private final int streamId = cluster.callCatalog(new DescribeStream("acme", "s")).id();

  @Test
  void rebuildHasAnEntryOnlyIfItReplacedAnInstance() {
    stream.sendMessages(0, List.of("key"), "x");

    TestCluster.assertFails(ErrorCode.NOT_FOUND, "mistyped", () -> rebuildInstance("mistyped"));
    assertThat(listResults("instance rebuild")).isEmpty();

    rebuildInstance("key");
    assertThat(listResults("instance rebuild")).containsExactly(AuditEntry.APPLIED);
  }

  @Test
  void permissionCheckOfASourceDeletionHasNoEntry() {
    callPartition(new DeleteSource(streamId, 1, 1));
    assertThat(listResults("source delete")).isEmpty();

    callPartition(new DeleteSource(streamId, Sources.getNamedId("source"), 2));
    assertThat(listResults("source delete")).containsExactly(AuditEntry.APPLIED);
  }

  @Test
  void resubmissionThatReplacesItsDeadLetterHasAnEntry() {
    stream.sendMessages(0, List.of("key"), "");
    long sequence =
        callPartition(new ListDeadLetters(streamId, 0)).deadLetters().getFirst().sequence();
    byte[] frame =
        Frames.encodeChange(
            1,
            PARTITION,
            new ResubmitDeadLetter(streamId, sequence, /* isDiscarded= */ false),
            callPartition(new BeginPartitionChange()));

    byte[] answer = cluster.await(cluster.submitFrame(getLeaderId(), Principal.OPERATOR, frame));

    assertThat(listResults("dead-letter resubmit"))
        .containsExactly(Frames.decodeFailure(answer).code().name())
        .containsExactly("CALLBACK_TRAPPED");
  }

  @Test
  void changeWithoutACatalogLeaderHasOneEntryAfterRestarts() {
    cluster.killProcess(2);
    cluster.killProcess(3);
    cluster.events.runFor(5_000);
    cluster.callNode(1, new AcceptTime());

    cluster.kill(1);
    List.of(1, 2, 3).forEach(cluster::start);
    cluster.waitUntilHealthy();
    cluster.events.runFor(70_000);
    cluster.kill(1);
    cluster.start(1);
    cluster.events.runFor(5_000);

    assertThat(listResults("cluster accept-time")).containsExactly(AuditEntry.APPLIED);
  }

  private void rebuildInstance(String key) {
    RebuildInstances request = new RebuildInstances(streamId, "m", key, /* isDryRun= */ false);
    RebuildPage page = callPartition(request);
    while (page.nextPageToken().length > 0) {
      page = callPartition(request.withPageToken(page.nextPageToken()));
    }
    assertThat(page.results()).hasSize(1);
  }

  private <R extends Record> R callPartition(PartitionRequest<R> request) {
    return cluster.callPartition(getLeaderId(), PARTITION, request);
  }

  private int getLeaderId() {
    return cluster.waitUntilHealthy().leaderIdsByGroup().get(PARTITION);
  }

  private List<String> listResults(String action) {
    return cluster.callCatalog(new ListAuditEntries(null, 0, 0)).entries().stream()
        .map(AuditEntry::change)
        .filter(change -> change.action().equals(action))
        .map(AuditEntry.Change::result)
        .toList();
  }
}
