package dev.pawl.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SendBuffer;
import dev.pawl.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that grow, are compressed or have several messages on a line, sent under a source. */
@Tag("slow")
class SendFilesTest extends ClientCommandsTestBase {
  private static final String FIRST_ROWS = "id,lat,lon\nvan-1,50.10,8.68\n";
  private static final String FIRST_PAYLOAD =
      "{\"id\":\"van-1\",\"lat\":\"50.10\",\"lon\":\"8.68\"}";
  private static final String BOTH_PAYLOADS =
      FIRST_PAYLOAD + "{\"id\":\"van-1\",\"lat\":\"50.11\",\"lon\":\"8.69\"}";

  @ParameterizedTest
  @ValueSource(
      strings = {"van-1,50.11,8", "van-1,50", "van", "van-1,50.11,\"8", "van-1,50.11,\"8\n"})
  void holdsBackALastRowUntilItsLineEnds(String partialRow) throws IOException {
    send(writeFile("log.csv", FIRST_ROWS + partialRow))
        .assertFailure("line 3", "held back", "--complete");
    assertThat(getState("van-1")).isEqualTo(FIRST_PAYLOAD);

    send(writeFile("log.csv", FIRST_ROWS + "van-1,50.11,8.69\n")).assertSuccess();
    assertThat(getState("van-1")).isEqualTo(BOTH_PAYLOADS);
  }

  @Test
  void rowThatWasSentAsCompleteIsNotHeldBackLater() throws IOException {
    Path file = writeFile("log.csv", FIRST_ROWS + "van-1,50.11,8.69");
    send(file, "--complete").assertSuccess();

    assertThat(send(file).assertSuccess().out()).contains("0 applied, 2 duplicate");
    assertThat(getState("van-1")).isEqualTo(BOTH_PAYLOADS);
  }

  /** The row without a line break is the mark of its partition, unless its key comes again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesAfterARowThatWasSentAsCompleteAreSent(boolean repeatsKey) throws IOException {
    Path first = writeFile("first.csv", "id,n\na,1");
    String sentRows = repeatsKey ? "id,n\na,2\n" : "id,n\n";
    String second = "--file=" + writeFile("second.csv", sentRows);
    send(first, second, "--complete").assertSuccess();
    writeFile("second.csv", sentRows + "b,3\n");
    String third = "--file=" + writeFile("third.csv", "id,n\nb,4");

    CommandResult result = send(first, second, third);

    result.assertFailure("third.csv", "held back");
    assertThat(getState("b")).isEqualTo("{\"id\":\"b\",\"n\":\"3\"}");
    writeFile("third.csv", "id,n\nb,4\n");
    CommandResult repeat = send(first, second, third).assertSuccess();
    assertThat(repeat.out()).contains("1 applied");
    assertThat(repeat.err()).doesNotContain("0.1.0");
  }

  @Test
  void filesAfterARowThatIsHeldBackAreNotSent() throws IOException {
    String second = "--file=" + writeFile("second.csv", "id,n\na,2\n");

    send(writeFile("first.csv", "id,n\na,1"), second).assertFailure("first.csv", "held back");

    run("instance", "get", module, "a").assertFailure("NOT_FOUND");
  }

  @Test
  void deletingASourceFreesItsNameForAnotherInput() throws IOException {
    sendCsv(0, 50).assertSuccess();
    sendCsv(100, 110).assertFailure("SOURCE_MISMATCH");
    JsonNode listed = run("source", "list", stream, "--json").parseRecord();
    assertThat(listed.get("name").asText()).isEqualTo("trips");
    assertThat(listed.get("highest_sequence").asLong()).isEqualTo(51);

    run("source", "delete", stream, "trips").assertSuccess();
    run("source", "delete", stream, "trips").assertFailure("NOT_FOUND");
    assertThat(sendCsv(100, 110).parseRecord().get("applied_count").asLong()).isEqualTo(10);

    run("source", "delete", stream, listed.get("id").asText(), "--by-id").assertSuccess();
    assertThat(run("source", "list", stream, "--json").assertSuccess().out()).isEmpty();
  }

  @Test
  void sequencedRowIsHeldBackUntilItsLineEnds() throws IOException {
    String[] arguments = {"send", stream, "--key-field=id", "--sequence-field=n", "--file"};
    run(concatenate(arguments, writeFile("log.csv", "id,n\na,10").toString()))
        .assertFailure("held back");
    run(concatenate(arguments, writeFile("log.csv", "id,n\na,102\n").toString())).assertSuccess();

    assertThat(getState("a")).isEqualTo("{\"id\":\"a\",\"n\":\"102\"}");
  }

  @Test
  void messageWithASequenceAppliesOnce() throws IOException {
    String lines =
        """
        {"key": "a", "sequence": 7, "payload": "x"}
        {"key": "b", "payload": "y"}
        """;
    String file = writeFile("spool.jsonl", lines).toString();

    run("send", stream, "--file", file).assertSuccess();
    run("send", stream, "--file", file).assertSuccess();
    run("send", stream, "--file", file, "--source=log")
        .assertFailure("line 1", "sequence", "nothing was sent");

    assertThat(getState("a") + getState("b")).isEqualTo("xyy");
  }

  /**
   * The two kinds have separate sources, so a later line must wait for the outcome of the earlier.
   */
  @Test
  void lineWithASequenceDoesNotOvertakeOneWithout() throws IOException {
    run("tenant", "quota", tenant, "--source-count=0").assertSuccess();
    String lines =
        """
        {"key": "a", "payload": "x"}
        {"key": "a", "sequence": 7, "payload": "y"}
        """;

    run("send", stream, "--timeout=1s", "--file", writeFile("spool.jsonl", lines).toString())
        .assertFailure("line 1");

    run("instance", "get", module, "a").assertFailure("NOT_FOUND");
  }

  @Test
  void refusesAMessageForAnotherStream() throws IOException {
    String lines =
        """
        {"key": "a", "stream": "%s", "payload": "x"}
        {"key": "a", "stream": "other/gps", "payload": "y"}
        """
            .formatted(stream);

    run("send", stream, "--file", writeFile("spool.jsonl", lines).toString())
        .assertFailure("line 2", "stream", "nothing was sent");
  }

  @Test
  void decompressesAFile() throws IOException {
    Path file = directory.resolve("log.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(("Trips\n" + FIRST_ROWS + "van-1,50.11,8.69").getBytes(UTF_8));
    }

    send(file).assertFailure("held back");
    assertThat(send(file, "--complete").assertSuccess().err()).contains("above the header");
    assertThat(getState("van-1")).isEqualTo(BOTH_PAYLOADS);
  }

  @Test
  void namesACompressedFileThatIsTruncated() throws IOException {
    Path file = directory.resolve("log.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(FIRST_ROWS.getBytes(UTF_8));
    }
    byte[] bytes = Files.readAllBytes(file);

    for (int length : new int[] {5, bytes.length / 2, bytes.length - 1}) {
      Files.write(file, Arrays.copyOf(bytes, length));
      send(file).assertFailure(file + " is truncated");
    }
  }

  @Test
  void refusesACompressedFileWithADamagedLaterMember() throws IOException {
    Path file = directory.resolve("log.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(FIRST_ROWS.getBytes(UTF_8));
    }
    byte[] member = Files.readAllBytes(file);
    member[0] ^= 1;
    Files.write(file, member, StandardOpenOption.APPEND);

    CommandResult result = send(file);
    result.assertFailure("IO_ERROR");
    assertThat(result.out()).isEmpty();
  }

  /** The cuts of a backup can be that far apart. */
  @Test
  void resumesWhereOnePartitionIsFarAheadOfAnother() throws IOException {
    run(
            "module",
            "deploy",
            module,
            writeFile(
                    "m.wat",
                    "(module (memory (export \"memory\") 1) (func (export \"on_message\")))")
                .toString())
        .assertSuccess();
    int lineCount = 140;
    String payload = "x".repeat(1_000_000);
    Message early = Message.of("early".getBytes(UTF_8), payload.getBytes(UTF_8));
    Path file = directory.resolve("log.jsonl");
    try (PawlClient client = cluster.connect();
        Producer producer = client.createProducer(ProducerOptions.DEFAULT);
        SendBuffer buffer = producer.createSendBuffer((_, _, _) -> {});
        Writer writer = Files.newBufferedWriter(file)) {
      int streamId = client.findStream(tenant, "gps").id();

      byte[] lastKey =
          IntStream.range(0, 100)
              .mapToObj(index -> ("k" + index).getBytes(UTF_8))
              .filter(
                  key ->
                      client.getStreamRouting(streamId).getPartition(key)
                          != client.getStreamRouting(streamId).getPartition("early"))
              .findFirst()
              .orElseThrow();
      Message last = Message.of(lastKey, payload.getBytes(UTF_8));
      CRC32C checksum = new CRC32C();
      for (int line = 1; line <= lineCount; line++) {
        Message message = line == lineCount ? last : early;
        writer.write(
            "{\"key\":\"%s\",\"payload\":\"%s\"}\n"
                .formatted(
                    new String(line == lineCount ? lastKey : "early".getBytes(UTF_8), UTF_8),
                    payload));
        checksum.update(new WireWriter().writeLong(line).toByteArray());
        message.updateChecksum(checksum);
      }
      buffer.add(
          producer.openSource(streamId, "log"), lineCount, (int) checksum.getValue(), last, 0);
    }

    assertThat(run("send", stream, "--file=" + file, "--source=log").assertSuccess().out())
        .contains("139 applied, 1 duplicate");
  }

  @Test
  void resumesAnArrayThatHasGrown() throws IOException {
    send(writeFile("log.json", "[{\"id\":1,\"n\":1},{\"id\":1,\"n\":2}]")).assertSuccess();
    send(writeFile("log.json", "[{\"id\":1,\"n\":1},{\"id\":1,\"n\":2},{\"id\":1,\"n\":3}]"))
        .assertSuccess();

    assertThat(getState("1")).isEqualTo("{\"id\":1,\"n\":1}{\"id\":1,\"n\":2}{\"id\":1,\"n\":3}");
  }

  @Test
  void resumesAFileThatTheFirstReleaseSentVerbatim() throws IOException {
    // The lines and messages that release 0.1.0 made of sentRows.
    String sentMessages =
        """

        {"n":"1","id":" van-1"}
        {"n":"n","id":" id"}
        {"n":"2 ","id":" van-1"}
        """;
    String sentRows = "n, id\n1, van-1\nn, id\n2 , van-1\n";
    send(writeFile("log.jsonl", sentMessages)).assertSuccess();

    Path file = writeFile("log.csv", sentRows + "n, id\n3, van-1\n");
    assertThat(send(file).assertSuccess().out()).contains("1 applied, 2 duplicate");
    assertThat(send(file).assertSuccess().out()).contains("0 applied, 3 duplicate");
    assertThat(getState(" van-1"))
        .endsWith("\"2 \",\"id\":\" van-1\"}{\"n\":\"3\",\"id\":\" van-1\"}");
    assertThat(getState(" id")).isEqualTo("{\"n\":\"n\",\"id\":\" id\"}");
    send(writeFile("log.csv", sentRows + "n, id\n4, van-1\n")).assertFailure("SOURCE_MISMATCH");
  }

  private CommandResult send(Path file, String... options) {
    String[] arguments = {
      "send", stream, "--file", file.toString(), "--key-field", "id", "--source", "log"
    };
    return run(concatenate(arguments, options));
  }

  @Test
  void sendsSeveralFilesInOrderEachWithItsOwnHeader() throws IOException {
    String first = "--file=" + writeFile("first.csv", "id,speed\na,41\n");
    String second = "--file=" + writeFile("second.csv", "Export\nkph;id\n52;a\n");
    String third = "--file=" + writeFile("third.jsonl", "{\"id\":\"a\"}\n");
    String[] send = {"send", stream, "--key-field=id", "--source=trips", "--json"};

    assertThat(run(concatenate(send, first)).parseColumn("applied_count")).containsExactly("1");
    assertThat(run(concatenate(send, first, second, third)).parseColumn("applied_count"))
        .containsExactly("2");
    assertThat(run(concatenate(send, first, second, third)).parseColumn("applied_count"))
        .containsExactly("0");
    run(concatenate(send, first, third, second)).assertFailure("SOURCE_MISMATCH");
    assertThat(getState("a"))
        .isEqualTo("{\"id\":\"a\",\"speed\":\"41\"}{\"kph\":\"52\",\"id\":\"a\"}{\"id\":\"a\"}");
  }

  @Test
  void badOrMissingLaterFileLeavesNothingSent() throws IOException {
    String[] send = {
      "send", stream, "--key-field=id", "--file=" + writeFile("first.csv", "id,speed\na,41\n")
    };

    run(concatenate(send, "--file=" + writeFile("second.csv", "id,speed\na,1\nb\n")))
        .assertFailure("second.csv: line 3");
    run(concatenate(send, "--file=missing.csv")).assertFailure("missing.csv");
    assertThat(run("instance", "list", module, "--json").parseRows()).isEmpty();
  }
}
