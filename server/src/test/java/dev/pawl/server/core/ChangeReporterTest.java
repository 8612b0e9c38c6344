package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.protocol.CatalogRequest.ReadLedger;
import dev.pawl.protocol.Ledger.ErasedKey;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.RecordCompletion;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ChangeId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the audit log and the ledger, by which a restore erases the keys of earlier backups. */
class ChangeReporterTest {
  private static final int PARTITION = 1;

  private final TestCluster cluster = TestCluster.createHealthy(6, 1);
  private EraseKey request;

  @BeforeEach
  void createStream() {
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.callCatalog(cluster.createDeploy("s", false));
    request = new EraseKey(cluster.callCatalog(new DescribeStream("acme", "s")).id(), "bus");
    cluster.events.runFor(3_000);
  }

  @Test
  void lateRepeatOfAnEarlierErasureLeavesTheEntry() {
    ChangeId first = beginChange();
    eraseKey(first);
    eraseKey(beginChange());
    ErasedKey expected = readEntry();

    eraseKey(first);

    assertThat(readEntry()).isEqualTo(expected);
  }

  @Test
  void lateRepeatOfAnEarlierErasureLeavesTheEntryInANewHistoryEpoch() {
    ChangeId first = beginChange();
    eraseKey(first);
    eraseKey(beginChange());
    ErasedKey expected = readEntry();
    cluster.events.runFor(1_000);
    int leaderId = getLeaderId();
    List<Integer> lostIds =
        cluster.callNode(1, new GetRouting()).replicaIdsByGroup().get(PARTITION).stream()
            .filter(nodeId -> nodeId != leaderId)
            .toList();
    acceptLoss(lostIds);

    eraseKey(first);

    assertThat(readEntry()).isEqualTo(expected);
  }

  @Test
  void erasureThatBeganEarlierAndAppliesLaterRenewsTheEntry() {
    ChangeId delayed = beginChange();
    eraseKey(beginChange());
    eraseKey(beginChange());

    eraseKey(delayed);

    assertThat(readEntry().nonce()).isEqualTo(delayed.nonce());
  }

  @Test
  void erasureRenewsTheEntryAfterThePartitionHasLostEarlierOnes() {
    eraseKey(beginChange());
    eraseKey(beginChange());
    ErasedKey earlier = readEntry();
    acceptLoss(cluster.callNode(1, new GetRouting()).replicaIdsByGroup().get(PARTITION));
    assertThat(readEntry()).isEqualTo(earlier);
    assertThat(countAuditEntries("cluster proceed-without")).isEqualTo(1);
    ChangeId later = beginChange();

    eraseKey(later);

    assertThat(readEntry().nonce()).isEqualTo(later.nonce());
  }

  @Test
  void repeatAtANewLeaderAddsNoSecondAuditEntry() {
    ChangeId changeId = beginChange();
    eraseKey(changeId);
    int leaderId = getLeaderId();
    cluster.kill(leaderId);
    cluster.events.runFor(5_000);
    cluster.start(leaderId);

    eraseKey(changeId);
    assertThat(countAuditEntries("key erase")).isEqualTo(1);
    eraseKey(beginChange());
    assertThat(countAuditEntries("key erase")).isEqualTo(2);
  }

  @Test
  void decidedChangeIdRecordsNoErasureOfAnotherTenantsKey() {
    Principal other =
        new Principal(cluster.callCatalog(new CreateTenant("other")).id(), Principal.Role.ADMIN);
    ChangeId changeId = beginChange();
    int streamId = request.streamId();
    byte[] success = Frames.encodeChange(1, PARTITION, new RecordCompletion(streamId), changeId);
    cluster.await(cluster.submitFrame(getLeaderId(), Principal.OPERATOR, success));

    byte[] forged = Frames.encodeChange(2, PARTITION, request, changeId);
    byte[] answer = cluster.await(cluster.submitFrame(getLeaderId(), other, forged));

    assertThat(cluster.callCatalog(new ReadLedger("")).part().entries()).isEmpty();
    assertThat(countAuditEntries("key erase")).isZero();
    assertThat(Frames.getType(answer)).isEqualTo(Frames.FAILURE);
  }

  private void acceptLoss(List<Integer> lostIds) {
    lostIds.forEach(cluster::wipe);
    lostIds.forEach(cluster::start);
    cluster.events.runFor(15_000);
    cluster.callNode(1, new ProceedWithout(lostIds, true));
    cluster.waitUntilHealthy();
  }

  private long countAuditEntries(String action) {
    return cluster.callCatalog(new ListAuditEntries(null, 0, 0)).entries().stream()
        .filter(entry -> entry.change().action().equals(action))
        .count();
  }

  private ChangeId beginChange() {
    return cluster.callPartition(getLeaderId(), PARTITION, new BeginPartitionChange());
  }

  private void eraseKey(ChangeId changeId) {
    byte[] frame = Frames.encodeChange(1, PARTITION, request, changeId);
    byte[] answer = cluster.await(cluster.submitFrame(getLeaderId(), Principal.OPERATOR, frame));
    assertThat(Frames.getType(answer)).isEqualTo(Frames.REPLY);
  }

  private ErasedKey readEntry() {
    return (ErasedKey) cluster.callCatalog(new ReadLedger("")).part().entries().getFirst();
  }

  private int getLeaderId() {
    return cluster.waitUntilHealthy().leaderIdsByGroup().get(PARTITION);
  }
}
