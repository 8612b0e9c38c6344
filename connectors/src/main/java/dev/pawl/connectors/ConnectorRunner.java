package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.local.ClusterOptions;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.SaslConfigs;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and life cycle that the source and sink commands share. */
abstract class ConnectorRunner implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectorRunner.class);
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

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

  private volatile boolean isStopping;

  /** Runs until {@link #isStopping} returns true. */
  abstract void runConnector(PawlClient client, KafkaCluster kafka);

  final boolean isStopping() {
    return isStopping;
  }

  @Override
  public final Integer call() throws IOException {
    // At level INFO, each Kafka client logs its whole configuration.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
    KafkaCluster kafka = new KafkaCluster(readKafkaProperties());
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> requestStop(stopped)));
    try (PawlClient client = cluster.connect()) {
      runConnector(client, kafka);
      stopped.complete(true);
      return 0;
    } catch (KafkaException e) {
      if (e.getCause() instanceof PawlException listenerFailure) {
        throw listenerFailure;
      }
      Set<String> messages = new LinkedHashSet<>();
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        messages.add(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
      }
      throw new PawlException(ErrorCode.UNAVAILABLE, "Kafka: " + String.join(": ", messages));
    } finally {
      stopped.complete(false);
    }
  }

  private void requestStop(CompletableFuture<Boolean> stopped) {
    if (stopped.isDone()) {
      return;
    }
    isStopping = true;
    boolean hasCommitted =
        stopped.completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    if (!hasCommitted) {
      LOG.error(
          "Connector {} did not commit its progress within {} s of the signal; start it again under the same --name",
          name,
          SHUTDOWN_TIMEOUT_SECONDS);
    }
    if (hasCommitted
        && isHandlingSignal("SIGHUP")
        && !isHandlingSignal("SIGTERM")
        && !isHandlingSignal("SIGINT")) {
      return; // SIGHUP requests no stop, and a supervisor may not restart after status 0.
    }
    // In a shutdown hook, only halt can replace the signal's exit status. That status thus remains
    // only if the signal came before this hook was registered.
    Runtime.getRuntime().halt(hasCommitted ? 0 : 1);
  }

  /** No supported API gives the signal, but the JVM names the thread that runs the hooks for it. */
  private static boolean isHandlingSignal(String signalName) {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals(signalName + " handler"));
  }

  private Map<String, Object> readKafkaProperties() throws IOException {
    Properties properties = new Properties();
    if (kafkaConfigFile != null) {
      try (Reader reader = Files.newBufferedReader(kafkaConfigFile)) {
        properties.load(reader);
      }
    }
    Map<String, Object> config = new HashMap<>();
    properties.forEach((key, value) -> config.put(key.toString(), value));
    config.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    // Kafka 4 also wants the token endpoint in a list that only the JVM's owner can set.
    String tokenUrl = properties.getProperty(SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL);
    if (tokenUrl != null) {
      System.getProperties()
          .putIfAbsent("org.apache.kafka.sasl.oauthbearer.allowed.urls", tokenUrl.strip());
    }
    return config;
  }
}
