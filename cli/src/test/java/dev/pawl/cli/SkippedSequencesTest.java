package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Message;
import dev.pawl.client.NamedSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.values.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A sequence that a named source has skipped is never a duplicate, whatever is forgotten. */
@Tag("slow")
class SkippedSequencesTest extends ClientCommandsTestBase {
  private static final String NAME = "gateway";

  private PawlClient client;
  private Producer producer;
  private int streamId;

  @BeforeEach
  void connect() {
    client = cluster.connect();
    producer = client.createProducer();
    streamId = client.findStream(tenant, "gps").id();
  }

  @AfterEach
  void disconnect() {
    producer.close();
    client.close();
  }

  @Test
  void isRefusedInASourceGroup() {
    for (int sequence : List.of(1, 3)) {
      assertThat(send(openGroupSource(), sequence).status()).isEqualTo(SendStatus.APPLIED);
    }

    NamedSource source = openGroupSource();

    assertThat(send(source, 1).status()).isEqualTo(SendStatus.DUPLICATE);
    assertExpired(send(source, 2));
  }

  @Test
  void isRefusedAfterMoreOpensThanGapsAreKeptAndAfterARestore() {
    int lastSequence = 3 + 2 * Limits.MAX_GAPS_PER_SOURCE;
    for (int sequence = 1; sequence <= lastSequence; sequence += 2) {
      send(openSource(), sequence);
    }
    assertExpired(send(openSource(), 2));
    assertThat(send(openSource(), 3).status()).isEqualTo(SendStatus.DUPLICATE);
    assertThat(client.getAdmin().listSources(tenant, "gps")).hasSize(1);

    String target = "--target=" + directory.resolve("backups");
    run("backup", "create", target).assertSuccess();
    run("outputs", stream, "--subscription=default", "--exec=cat >/dev/null").assertSuccess();
    run("tenant", "remove", tenant, "--discard-unread").assertSuccess();
    run("backup", "restore", target, "--tenant=" + tenant).assertSuccess();
    streamId = client.findStream(tenant, "gps").id();
    assertExpired(send(openSource(), 2));

    client.getAdmin().deleteSource(tenant, "gps", NAME);
    assertThat(send(openSource(), 0).status()).isEqualTo(SendStatus.APPLIED);
    send(openSource(), 1);
    assertThat(send(openSource(), 0).status()).isEqualTo(SendStatus.DUPLICATE);
  }

  @Test
  void isRefusedAfterOtherSourcesHaveDisplacedItsGaps() {
    send(openSource(), 1);
    send(openSource(), 3);
    for (int round = 0; round < 125; round++) {
      String prefix = "upload-" + round + "-";
      IntStream.range(0, 20)
          .mapToObj(
              index ->
                  producer
                      .openSourceAsync(streamId, prefix + index)
                      .thenCompose(source -> source.send(5, 5, Message.of("key", new byte[1]))))
          .toList()
          .forEach(result -> assertThat(result.join().status()).isEqualTo(SendStatus.APPLIED));
    }

    assertExpired(send(openSource(), 2));
    assertThat(send(openSource(), 3).status()).isEqualTo(SendStatus.DUPLICATE);
  }

  @Test
  void sourceThatAlwaysRepeatsItsWholeInputGetsDuplicates() {
    for (int lastSequence = 0; lastSequence <= 3 * Limits.MAX_GAPS_PER_SOURCE; lastSequence += 2) {
      NamedSource source = openSource();
      for (int sequence = 0; sequence <= lastSequence; sequence += 2) {
        assertThat(send(source, sequence).isAcknowledged()).isTrue();
      }
    }
  }

  private NamedSource openSource() {
    return producer.openSource(streamId, NAME);
  }

  private NamedSource openGroupSource() {
    return producer.openSourceGroup(streamId, NAME).join().takeSource(streamId);
  }

  private static SendResult send(NamedSource source, int sequence) {
    return source.send(sequence, sequence, Message.of("key", new byte[1])).join();
  }

  private static void assertExpired(SendResult result) {
    assertThat(result.status()).isEqualTo(SendStatus.REJECTED);
    assertThat(result.failure().code()).isEqualTo(ErrorCode.SEQUENCE_EXPIRED);
  }
}
