package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.client.PawlClient;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.Checkpoint;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a backup that is older than the sources' offsets, into other partitions. */
@Tag("slow")
class RestoredSourceTest extends ConnectorTestBase {
  @Test
  void sourcesApplyEveryRecordOnce() throws Exception {
    // Each source has the name of its topic and of its tenant.
    Route routed = createStream("routed");
    Route single = createStream("single");
    kafka.createTopic("routed", 1);
    kafka.createTopic("single", 1);
    List<ChildJvm> sources = startSources(single);
    applyRound(routed, 1);
    Backups backups = new Backups(ObjectStore.open(testDirectory.resolve("backups").toString()));
    String id = backups.createBackup(ClusterAccess.of(client), false).id();
    applyRound(routed, 2);
    for (ChildJvm source : sources) {
      source.stop();
    }
    client.close();
    cluster.close();
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(5));
    client = PawlClient.connect(cluster.getClientOptions());

    backups.restoreBackup(ClusterAccess.of(client), id, null);
    startSources(single);
    applyRound(routed, 3);

    waitForRounds(routed, 1, 2, 3);
    waitForRounds(single, 1, 2, 3);
  }

  @Test
  void recordsThatTheBackupLacksAndKafkaHasDroppedAreAnErrorUntilTheOffsetIsReset()
      throws Exception {
    Route route = createStream("dropped");
    String routing = "--stream=" + route;
    TopicPartition partition = createPartition("dropped");
    Backups backups = new Backups(ObjectStore.open(testDirectory.resolve("dropped").toString()));
    String id = backups.createBackup(ClusterAccess.of(client), false).id();
    writeRounds(partition, "", 1, 2);
    runSourceToEnd(partition, routing);
    kafka.deleteRecordsBefore(partition, KEY_COUNT);
    replaceTenant(backups, id, "dropped");

    for (int attempt = 0; attempt < 2; attempt++) {
      checkFailure(
          startSource("dropped", routing), "Pawl may lack the offsets {dropped-0=0} to 49");
    }

    kafka.commitOffset("dropped", partition, new OffsetAndMetadata(KEY_COUNT));
    startSource("dropped", routing);
    waitForRounds(route, 2);
  }

  /**
   * The source crashes before its first commit with a history id, so it seems to have sent nothing.
   */
  @ParameterizedTest
  @ValueSource(strings = {"early-kept", "early-dropped"})
  void commitFromBeforeTheFirstSendHidesNoLossOfARestore(String name) throws Exception {
    Route route = createStream(name);
    String routing = "--stream=" + route;
    TopicPartition partition = createPartition(name);
    writeRounds(partition, "", 1, 1);
    runSourceToEnd(partition, routing);
    String backupId = createBackup();
    writeRounds(partition, "", 2, 2);
    runSourceToEnd(partition, routing);
    Checkpoint last = Checkpoint.parse(kafka.fetchCommit(name, partition));
    Checkpoint first =
        Checkpoint.createFirst(last.topicId(), 0)
            .withRouting(last.delivery().routing())
            .withBound(last.delivery().bound());
    kafka.commitOffset(name, partition, first.toKafkaOffset());

    replaceTenant(backupId, name);

    if (name.equals("early-dropped")) {
      kafka.deleteRecordsBefore(partition, 2 * KEY_COUNT);
      checkFailure(startSource(name, routing), "{early-dropped-0=0} to 99");
    } else {
      writeRounds(partition, "", 3, 3);
      startSource(name, routing);
      waitForRounds(route, 1, 2, 3);
    }
  }

  @Test
  void offsetThatIsSetBeforeTheFirstStartIsNoLoss() throws Exception {
    Route route = createStream("preset");
    TopicPartition partition = createPartition("preset");
    Backups backups = new Backups(ObjectStore.open(testDirectory.resolve("preset").toString()));
    String id = backups.createBackup(ClusterAccess.of(client), false).id();
    replaceTenant(backups, id, "preset");
    writeRounds(partition, "", 1, 2);
    kafka.commitOffset("preset", partition, new OffsetAndMetadata(KEY_COUNT));

    runSourceToEnd(partition, "--stream=" + route);

    waitForRounds(route, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"expired", "skipped"})
  void resetAcceptsTheLossOfARestoreOnlyAfterItsError(String name) throws Exception {
    Route route = createStream(name);
    String routing = "--stream=" + route;
    TopicPartition partition = createPartition(name);
    Backups backups = new Backups(ObjectStore.open(testDirectory.resolve(name).toString()));
    String id = backups.createBackup(ClusterAccess.of(client), false).id();
    writeRounds(partition, "", 1, 1);
    runSourceToEnd(partition, routing);
    writeRounds(partition, "", 2, 3);
    replaceTenant(backups, id, name);
    if (name.equals("expired")) {
      kafka.deleteRecordsBefore(partition, 2 * KEY_COUNT);
      checkFailure(startSource(name, routing), "{expired-0=50} to 99");
    }

    kafka.commitOffset(name, partition, new OffsetAndMetadata(2 * KEY_COUNT));
    checkFailure(startSource(name, routing), "Pawl may lack the offsets {" + name + "-0=0} to 99");

    kafka.commitOffset(name, partition, new OffsetAndMetadata(2 * KEY_COUNT));
    startSource(name, routing);
    waitForRounds(route, 3);
  }

  private static void replaceTenant(Backups backups, String backupId, String tenant)
      throws Exception {
    client.getAdmin().removeTenant(tenant, /* discardsUnread= */ true);
    backups.restoreBackup(ClusterAccess.of(client), backupId, tenant);
  }

  @Test
  void sourceWaitsForItsRemovedStreamWhileAnotherTenantIsRestored() throws Exception {
    Route route = createStream("removed");
    createStream("unrelated");
    TopicPartition partition = createPartition("removed");
    Backups backups = new Backups(ObjectStore.open(testDirectory.resolve("removed").toString()));
    String id = backups.createBackup(ClusterAccess.of(client), false).id();
    writeRounds(partition, "", 1, 1);
    startSource("removed", "--stream=" + route);
    waitForCommitAtEnd("removed", partition);
    client.getAdmin().removeTenant("removed", /* discardsUnread= */ true);
    client.getAdmin().removeTenant("unrelated", /* discardsUnread= */ true);

    backups.restoreBackup(ClusterAccess.of(client), id, "unrelated");
    waitUntil("the source waits", () -> getLogText().contains("waits for stream " + route));

    backups.restoreBackup(ClusterAccess.of(client), id, "removed");
    waitForRounds(route, 1);
  }

  @Test
  void restoresOfAnotherTenantDoNotStopASourceWhoseOldRecordsHaveExpired() throws Exception {
    Route route = createStream("unaffected");
    createStream("neighbor");
    TopicPartition partition = createPartition("unaffected");
    writeRounds(partition, "", 1, 1);
    runSourceToEnd(partition, "--stream=" + route);
    kafka.deleteRecordsBefore(partition, KEY_COUNT);
    String backupId = createBackup();

    for (int round = 2; round <= 3; round++) {
      replaceTenant(backupId, "neighbor");
      writeRounds(partition, "", round, round);
      runSourceToEnd(partition, "--stream=" + route);
    }

    waitForRounds(route, 1, 2, 3);
  }

  private List<ChildJvm> startSources(Route single) throws IOException {
    return List.of(
        startSource("routed", "--route-by-key-prefix"),
        startSource("single", "--stream=" + single));
  }

  private void applyRound(Route routed, int round) throws IOException {
    writeRounds("routed", List.of(routed + "/"), round, round);
    writeRounds("single", List.of(""), round, round);
    for (String topic : List.of("routed", "single")) {
      waitForCommitAtEnd(topic, new TopicPartition(topic, 0));
    }
  }
}
