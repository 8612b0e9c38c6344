package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.input.PropertiesFiles;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.local.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.SaslConfigs;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that the source and sink commands share. */
abstract class KafkaConnectorRunner extends ConnectorRunner {
  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Identifies the connector's progress. Keep it the same across restarts.")
  String name = "";

  @Option(names = "--topic", required = true, paramLabel = "TOPIC", description = "A Kafka topic.")
  String topic = "";

  @Option(
      names = "--bootstrap-servers",
      required = true,
      paramLabel = "HOST:PORT[,...]",
      description = "One or more Kafka brokers.")
  private String bootstrapServers = "";

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "A properties file for the Kafka clients.")
  private @Nullable Path kafkaConfigFile;

  /** Runs until {@link #isStopping} returns true. */
  abstract void runConnector(PawlClient client, KafkaCluster kafka);

  @Override
  final void runConnector(ClusterOptions cluster) throws IOException {
    // At level INFO, each Kafka client logs its whole configuration.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
    KafkaCluster kafka = new KafkaCluster(readKafkaProperties());
    try (PawlClient client = cluster.connect()) {
      runConnector(client, kafka);
    } catch (KafkaException e) {
      if (e.getCause() instanceof PawlException listenerFailure) {
        throw listenerFailure;
      }
      Set<String> messages = new LinkedHashSet<>();
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        messages.add(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
      }
      throw new PawlException(ErrorCode.UNAVAILABLE, "Kafka: " + String.join(": ", messages));
    }
  }

  @Override
  final String describeUncommittedStop(int timeoutSeconds) {
    return "Connector %s did not commit its progress within %d s of the signal; start it again under the same --name"
        .formatted(name, timeoutSeconds);
  }

  Map<String, Object> readKafkaProperties() throws IOException {
    Map<String, String> properties =
        kafkaConfigFile == null ? Map.of() : PropertiesFiles.read(kafkaConfigFile);
    Map<String, Object> config = new HashMap<>(properties);
    config.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    // Kafka 4 also wants the token endpoint in a list that only the JVM's owner can set.
    String tokenUrl = properties.get(SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL);
    if (tokenUrl != null) {
      System.getProperties()
          .putIfAbsent("org.apache.kafka.sasl.oauthbearer.allowed.urls", tokenUrl);
    }
    return config;
  }
}
