package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Message;
import dev.pawl.client.NamedSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendStatus;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarted counters, skipped sequences and misspelled fields, on real nodes. */
@Tag("slow")
class ReusedSequencesTest extends ClientCommandsTestBase {
  private static final String TWO_BOOTS = "id,boot,n\nk,1,0\nk,1,1\nk,2,0\nk,0,0\n";
  private static final String[] EPOCH_OPTIONS = {
    "--key-field=id", "--sequence-field=n", "--sequence-epoch-field=boot"
  };

  private CommandResult sendText(String text, String... options) throws IOException {
    return run(
        concatenate(
            new String[] {"send", stream, "--json", "--file=" + writeFile("input", text)},
            options));
  }

  @Test
  void counterThatRestartsWithAnEpochAppliesInOrder() throws IOException {
    assertThat(sendText(TWO_BOOTS, EPOCH_OPTIONS).parseColumn("applied_count"))
        .containsExactly("4");
    assertThat(sendText(TWO_BOOTS, EPOCH_OPTIONS).parseColumn("duplicate_count"))
        .containsExactly("4");
    assertThat(getState("k")).containsSubsequence("\"1\",\"n\":\"1", "\"2\",\"n", "\"0\",\"n");

    String nested = "{\"id\": \"j\", \"a\": {\"n\": 0}, \"b\": {\"boot\": %d}}\n";
    assertThat(
            sendText(
                    nested.formatted(1) + nested.formatted(2),
                    "--key-field=id",
                    "--sequence-field=a.n",
                    "--sequence-epoch-field=b.boot")
                .parseColumn("applied_count"))
        .containsExactly("2");
  }

  @Test
  void counterThatRestartsWithoutAnEpochIsRefusedAndHoldsUpNoLaterMessage() throws IOException {
    String line = "{\"key\": \"k\", \"sequence\": %d, \"payload\": \"%s\"}\n";
    sendText(line.formatted(0, "a")).assertSuccess();

    CommandResult result = sendText(line.formatted(0, "b") + line.formatted(1, "c"));

    assertThat(result.err()).contains("SOURCE_MISMATCH: line 1", "sequence_epoch");
    sendText(line.formatted(0, "d").replace("}", ", \"sequence_epoch\": 1}")).assertSuccess();
    assertThat(getState("k")).isEqualTo("acd");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"seq\": 1|unknown field \"seq\"",
        "\"sequence\": 1, \"epoch\": {}|unknown field \"epoch\"",
        "\"sequence_epoch\": 1|needs the field \"sequence\"",
        "\"sequence\": 1, \"sequence_epoch\": -1|must be an integer",
      })
  void messageWithAnUnknownOrInvalidFieldIsRefused(String fields, String expectedError)
      throws IOException {
    assertThat(sendText("{\"key\": \"k\", " + fields + ", \"payload\": \"a\"}\n").err())
        .contains("INVALID_ARGUMENT", expectedError, "nothing was sent");
  }

  @Test
  void epochsHashesAndGapsOutlastARestoreIntoAnotherPartitionCount() throws IOException {
    sendText(TWO_BOOTS, EPOCH_OPTIONS).assertSuccess();
    sendNamed(cluster, 1, 2);
    sendNamed(cluster, 4);
    List<SendStatus> expected =
        List.of(
            SendStatus.DUPLICATE,
            SendStatus.DUPLICATE,
            SendStatus.REJECTED,
            SendStatus.DUPLICATE,
            SendStatus.APPLIED);
    String target = "--target=" + directory.resolve("backups");
    run("backup", "create", target).assertSuccess();
    assertThat(sendNamed(cluster, 1, 2, 3, 4, 5)).isEqualTo(expected);

    try (LocalCluster other =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(5))) {
      String location = "--data-dir=" + other.getDirectory();
      CommandResult.execute("backup", "restore", target, "--tenant", tenant, location)
          .assertSuccess();

      String changed = TWO_BOOTS.replace("k,2,0", "k,2,00");
      CommandResult resend =
          CommandResult.execute(
              concatenate(
                  new String[] {
                    "send", stream, "--json", location, "--file=" + writeFile("input", changed)
                  },
                  EPOCH_OPTIONS));
      assertThat(resend.out()).contains("\"duplicate_count\":3");
      assertThat(resend.err()).contains("SOURCE_MISMATCH: line 4");
      assertThat(sendNamed(other, 5)).containsExactly(SendStatus.APPLIED);
      assertThat(sendNamed(other, 1, 2, 3, 4)).isEqualTo(expected.subList(0, 4));
    }
  }

  /** Opens the source in a new producer. */
  private List<SendStatus> sendNamed(LocalCluster target, long... sequences) throws IOException {
    try (PawlClient client = target.connect();
        Producer producer = client.createProducer()) {
      NamedSource source = producer.openSource(client.findStream(tenant, "gps").id(), "named");
      List<SendStatus> statuses = new ArrayList<>();
      for (long sequence : sequences) {
        statuses.add(
            source.send(sequence, 0, Message.of("named", "m".getBytes(UTF_8))).join().status());
      }
      return statuses;
    }
  }
}
