package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.source.KafkaSource;
import dev.pawl.connectors.source.RecordRouter;
import dev.pawl.protocol.CatalogRequest.ResolveRoute;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pawl connector run source}. */
@Command(name = "source", description = "Sends a Kafka topic to Pawl, exactly once.")
final class SourceCommand extends KafkaConnectorRunner {
  private static final int ATTEMPTS_PER_WARNING = 30;

  private static final class RoutingOptions {
    @Option(
        names = "--stream",
        paramLabel = "TENANT/STREAM",
        description = "Sends every record to this stream.")
    @Nullable String stream;

    @Option(
        names = "--route-by-header",
        paramLabel = "HEADER",
        description = "Reads TENANT/STREAM from this header.")
    @Nullable String headerName;

    @Option(
        names = "--route-by-key-prefix",
        description = "Reads each record's key as TENANT/STREAM/KEY.")
    @SuppressWarnings("UnusedVariable") // Implied by the absence of the other two options.
    boolean usesKeyPrefix;
  }

  @ArgGroup(multiplicity = "1")
  private RoutingOptions routing = new RoutingOptions();

  @Option(
      names = "--dead-letter-topic",
      required = true,
      paramLabel = "TOPIC",
      description = "Receives records with a null key, too many bytes or no stream.")
  private String deadLetterTopic = "";

  @Option(
      names = "--buffer-mib",
      paramLabel = "N",
      description = "The limit on unacknowledged records (default: ${DEFAULT-VALUE}).")
  private int bufferMebibytes = 64;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Members of the consumer group (default: half of the cores, at most 4).")
  private int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  @Override
  void runConnector(PawlClient client, KafkaCluster kafka) {
    requirePositive("--buffer-mib", bufferMebibytes);
    requirePositive("--threads", threadCount);
    if (deadLetterTopic.equals(topic)) {
      throw new IllegalArgumentException("--dead-letter-topic must differ from --topic");
    }
    long threadBufferBytes = ((long) bufferMebibytes << 20) / threadCount;
    KafkaSource.Options options =
        new KafkaSource.Options(
            name, topic, deadLetterTopic, createRouter(client), threadBufferBytes);
    waitForClusterVersion(client);
    // The first thread that fails stops the others.
    CompletableFuture<Void> firstFailure = new CompletableFuture<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        KafkaCluster member = kafka.withMemberIndex(index);
        executor.execute(() -> runMember(client, member, options, firstFailure));
      }
    }
    if (firstFailure.isCompletedExceptionally()) {
      Throwable cause = firstFailure.exceptionNow();
      throw cause instanceof RuntimeException unchecked
          ? unchecked
          : new IllegalStateException(cause);
    }
  }

  /** A cluster below version 4 stores no bindings, and an older node does not know the request. */
  private void waitForClusterVersion(PawlClient client) {
    for (int attempt = 0; !isStopping(); attempt++) {
      try {
        PawlClient.await(client.call(Routing.CATALOG_GROUP, new ResolveRoute("", "", "", false)));
        return;
      } catch (PawlException e) {
        if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
          throw e;
        } else if (attempt % ATTEMPTS_PER_WARNING == 0) {
          LoggerFactory.getLogger(SourceCommand.class)
              .warn(
                  "Source {} waits for cluster version {}; upgrade every node and check"
                      + " max-cluster-version, or run the source of the nodes' release",
                  name,
                  ClusterFeature.CONNECTOR_BINDINGS.getVersion());
        }
      }
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    }
  }

  private void runMember(
      PawlClient client,
      KafkaCluster kafka,
      KafkaSource.Options options,
      CompletableFuture<Void> firstFailure) {
    try {
      KafkaSource.run(client, kafka, options, () -> isStopping() || firstFailure.isDone());
    } catch (RuntimeException | Error e) {
      firstFailure.completeExceptionally(e);
    }
  }

  private static void requirePositive(String option, int value) {
    if (value < 1) {
      throw new IllegalArgumentException(option + " is " + value + ", but must be positive");
    }
  }

  private RecordRouter createRouter(PawlClient client) {
    if (routing.stream != null) {
      Route route = Route.parse(routing.stream);
      client.findStream(route.tenant(), route.stream()); // Fails if the stream does not exist.
      return new RecordRouter.Fixed(routing.stream);
    }
    if (routing.headerName != null) {
      return new RecordRouter.ByHeader(routing.headerName);
    }
    return new RecordRouter.ByKeyPrefix();
  }
}
