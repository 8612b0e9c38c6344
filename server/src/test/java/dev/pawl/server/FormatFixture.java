package dev.pawl.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Message;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.Quotas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * What {@link FormatFixtureGenerator} stores and the tests expect. Each kind of data exists in two
 * phases: {@link #FLUSHED} to the state store, and {@link #LOGGED} only in the WAL.
 */
final class FormatFixture {
  static final long CREATED_AT_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  static final long TIMER_DEADLINE_MILLIS = CREATED_AT_MILLIS + Duration.ofDays(1).toMillis();
  static final String TENANT = "acme";
  static final String OTHER_TENANT = "globex";
  static final String STREAM = "events";
  static final String MODULE = "appender";
  static final String SUBSCRIPTION = "audit";
  static final Quotas QUOTAS =
      new Quotas(1001, 100_000_002, 1003, 10_000_004, 1005, 10_000_006, 1007, 1_000_008);
  static final String FLUSHED = "flushed";
  static final String LOGGED = "logged";

  /** The key that gets a message, and then a trapping one, in both phases. */
  static final String SHARED_KEY = "shared";

  /** A module of {@link #OTHER_TENANT}, since cluster version 3. */
  static final String SCRIPT_MODULE = "script";

  /** The key of {@link #SCRIPT_MODULE} whose instance is reset, and then stays empty. */
  static final String EMPTY_KEY = "empty";

  /** The file with the secret of a token that may only read {@link #TENANT}. */
  static final String TOKEN_FILE = "read-token.txt";

  private FormatFixture() {}

  /** Returns a payload that spans several pages of a state. */
  static String createLargePayload(String phase) {
    return IntStream.range(0, 1000).mapToObj(index -> phase + index).collect(Collectors.joining());
  }

  static Message createMessage(String key, String payload) {
    return Message.of(key, payload.getBytes(UTF_8));
  }

  /** Returns the batch that was sent under the idempotency key {@code phase}. */
  static List<Message> createBatch(String phase) {
    return List.of(createMessage(phase + "-batch", phase));
  }

  static void sendToScript(PawlClient client, String key, String payload) {
    int streamId = client.findStream(OTHER_TENANT, STREAM).id();
    try (Producer producer = client.createProducer()) {
      assertThat(
              producer
                  .sendIdempotent(streamId, key + payload, List.of(createMessage(key, payload)))
                  .join()
                  .getFirst()
                  .isAcknowledged())
          .isTrue();
    }
  }

  /** Reads a consumer that has {@link ConsumerOptions#stopsAtEnd} to its end. */
  static List<Output> readOutputs(OutputConsumer consumer) {
    List<Output> outputs = new ArrayList<>();
    while (!consumer.isAtEnd()) {
      outputs.addAll(consumer.poll(Duration.ofSeconds(1)));
    }
    return outputs;
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  static void extractArchive(int formatVersion, Path directory) throws IOException {
    extractArchive("format-" + formatVersion + ".zip", directory);
  }

  static void extractArchive(String name, Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(FormatFixture.class.getResourceAsStream("/" + name))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
  }

  static Map<Path, Integer> hashFiles(Path directory) throws IOException {
    Map<Path, Integer> hashes = new HashMap<>();
    for (Path file : listFiles(directory)) {
      hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
    }
    return hashes;
  }
}
