package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.Message;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendStatus;
import dev.pawl.client.SourceGroup;
import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Routing;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Clients that connected before the cluster gained partitions. */
@Tag("slow")
class AddedPartitionsClientTest extends ClientCommandsTestBase {
  private static final int KEY_COUNT = 40;

  @Test
  void runningAndResumedClientsMissNothingOfAStreamInAddedPartitions() throws IOException {
    try (PawlClient sender = cluster.connect();
        PawlClient follower = cluster.connect();
        PawlClient resumer = cluster.connect();
        PawlClient counter = cluster.connect();
        PawlClient lateReader = cluster.connect();
        Producer producer = sender.createProducer()) {
      sender.getAdmin().createSubscription(PartitionRequest.ALL_STREAMS, "all", false);
      ConsumerOptions options =
          ConsumerOptions.of(PartitionRequest.ALL_STREAMS).withSubscription("all");
      int oldId = sender.findStream(tenant, "gps").id();
      SourceGroup group = producer.openSourceGroup(PartitionRequest.ALL_STREAMS, "feed").join();
      sendKeys(producer, oldId);
      try (OutputConsumer running = follower.createConsumer(options)) {
        readOutputs(running);
        Cursor stored = Cursor.parse(running.getCursor().encode());

        try (PawlClient operator = cluster.connect()) {
          operator.call(Routing.CATALOG_GROUP, new AddPartitions(9)).join();
        }
        run(
                "module",
                "deploy",
                tenant + "/new/m",
                directory.resolve("appender.wat").toString(),
                "--slices=3")
            .assertSuccess();
        int newId = sender.findStream(tenant, "new").id();
        assertThat(sender.listPartitions(newId)).containsExactly(7, 8, 9);
        assertThat(sender.listPartitions(oldId)).containsExactly(1, 2, 3, 4, 5, 6);
        assertThat(group.takeSource(newId)).isNull();
        sendKeys(producer, newId);

        List<String> ids = readOutputs(running);
        try (OutputConsumer resumed =
            resumer.createConsumer(options.withCursor(stored).withStopAtEnd(true))) {
          assertThat(readOutputs(resumed)).hasSameElementsAs(ids);
        }
        assertThat(
                counter
                    .getAdmin()
                    .getUsageByStreamId(PartitionRequest.ALL_STREAMS)
                    .get(newId)
                    .instanceCount())
            .isEqualTo(KEY_COUNT);
        running.commit();
        assertThat(
                sender
                    .getAdmin()
                    .describeSubscriptions(PartitionRequest.ALL_STREAMS)
                    .getFirst()
                    .lag()
                    .pendingCount())
            .isZero();
      }
      try (OutputConsumer late = lateReader.createConsumer(options)) {
        assertThat(late.getCursor().hasPassed(9, 1)).isTrue();
      }
    }
    String target = "--target=" + directory.resolve("backups");
    sendCsv(0, 50).assertSuccess();
    run("backup", "create", target).assertSuccess();
    run("tenant", "remove", tenant, "--discard-unread").assertSuccess();
    run("backup", "restore", target, "--tenant", tenant).assertSuccess();
    assertThat(run("instance", "list", tenant + "/new/m", "--json").parseRows()).hasSize(KEY_COUNT);
    assertThat(run("stream", "slices", stream, "--json").parseRows()).hasSize(9);
    assertThat(sendCsv(0, 60).parseColumn("applied_count")).containsExactly("10");
  }

  private static void sendKeys(Producer producer, int streamId) {
    List<Message> messages =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> Message.of("k" + index, new byte[1]))
            .toList();
    assertThat(producer.sendBatch(streamId, messages).join())
        .allMatch(result -> result.status() == SendStatus.APPLIED);
  }

  private static List<String> readOutputs(OutputConsumer consumer) {
    List<String> ids = new ArrayList<>();
    while (ids.size() < KEY_COUNT && !consumer.isAtEnd()) {
      consumer
          .poll(Duration.ofMillis(100))
          .forEach(output -> ids.add(output.partition() + "-" + output.sequence()));
    }
    assertThat(ids).hasSize(KEY_COUNT).doesNotHaveDuplicates();
    return ids;
  }

  @Test
  void noPartitionOfARestoringClusterIssuesARestoredId() throws IOException {
    String target = "--target=" + directory.resolve("backups");
    String file = directory.resolve("appender.wat").toString();
    run("tenant", "create", "narrow").assertSuccess();
    run("module", "deploy", "narrow/s/m", file, "--slices=1").assertSuccess();
    run("backup", "create", target).assertSuccess();

    try (LocalCluster other =
            LocalCluster.startTemporary(
                LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(2));
        PawlClient client = other.connect();
        Producer producer = client.createProducer()) {
      String dataDirectory = "--data-dir=" + other.getDirectory();
      CommandResult.execute("backup", "restore", target, "--tenant=narrow", dataDirectory)
          .assertSuccess();
      client.call(Routing.CATALOG_GROUP, new AddPartitions(4)).join();
      CommandResult.execute("module", "deploy", "narrow/new/m", file, dataDirectory)
          .assertSuccess();
      int streamId = client.findStream("narrow", "new").id();
      sendKeys(producer, streamId);

      try (OutputConsumer consumer = client.createConsumer(ConsumerOptions.of(streamId))) {
        // Those of a cluster that has had no restore start at 1.
        assertThat(readOutputs(consumer))
            .allMatch(id -> Long.parseLong(id.split("-", 2)[1]) > Integer.MAX_VALUE);
      }
    }
    run("tenant", "remove", "narrow", "--discard-unread").assertSuccess();
  }
}
