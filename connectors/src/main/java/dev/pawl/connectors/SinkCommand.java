package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.client.Shard;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.sink.KafkaSink;
import dev.pawl.protocol.PartitionRequest;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pawl connector run sink}. */
@Command(name = "sink", description = "Writes outputs to a Kafka topic, exactly once.")
final class SinkCommand extends KafkaConnectorRunner {
  private static final class ScopeOptions {
    @Option(
        names = "--stream",
        paramLabel = "TENANT/STREAM",
        description = "Writes this stream's outputs.")
    @Nullable String stream;

    @Option(names = "--all-tenants", description = "Writes the outputs of every stream.")
    @SuppressWarnings("UnusedVariable") // Implied by the absence of --stream.
    boolean coversAllTenants;
  }

  @ArgGroup(multiplicity = "1")
  private ScopeOptions scope = new ScopeOptions();

  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description = "A subscription that only this sink commits (default: ${DEFAULT-VALUE}).")
  private String subscription = "default";

  @Option(
      names = "--shard",
      paramLabel = "INDEX/COUNT",
      description = "Writes one of COUNT disjoint parts, from 0. Each needs its own --name.")
  private String shard = Shard.ALL.toString();

  @Option(
      names = "--accept-data-loss",
      paramLabel = "LOSS",
      split = ",",
      description = "Goes on after the loss that an error names, and after no other.")
  private Set<String> acceptedLosses = new HashSet<>();

  @Override
  void runConnector(PawlClient client, KafkaCluster kafka) {
    KafkaSink.Options options =
        new KafkaSink.Options(
            name, topic, findStreamId(client), subscription, Shard.parse(shard), acceptedLosses);
    KafkaSink.run(client, kafka, options, this::isStopping);
  }

  private int findStreamId(PawlClient client) {
    if (scope.stream == null) {
      return PartitionRequest.ALL_STREAMS;
    }
    Route route = Route.parse(scope.stream);
    return client.findStream(route.tenant(), route.stream()).id();
  }
}
