package dev.pawl.audit;

import dev.pawl.audit.checkers.HistoryChecker;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.SentMessage;
import dev.pawl.client.ClientOptions;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/audit}. */
@Command(
    name = "audit",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Loads a running cluster, in which you cause the faults, and checks the history.",
      "Exits with 1 on a violation. The history takes about 300 bytes of heap per message."
    })
public final class AuditCommand implements Callable<Integer> {
  @Option(names = "--address", required = true, split = ",", description = "Each node's HOST:PORT.")
  private List<String> addresses = List.of();

  @Option(names = "--http-url", required = true, split = ",", description = "Each node's HTTP API.")
  private List<URI> httpUrls = List.of();

  @Option(
      names = "--token",
      required = true,
      defaultValue = "${env:PAWL_TOKEN}",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "The operator's token; PAWL_TOKEN by default.")
  private String token = "";

  @Option(names = "--ca-certificate", description = "The authority's PEM file, for TLS.")
  private @Nullable Path caCertificate;

  @Option(
      names = "--kafka-bootstrap-servers",
      description = {
        "Adds the connectors, which you run on the stream TENANT/events: a source named TENANT for",
        "the topic TENANT-in, and a sink from the subscription KAFKA to the topic TENANT-out."
      })
  private @Nullable String kafkaBootstrapServers;

  @Option(
      names = "--backup-target",
      description =
          "Adds backups to this directory or bucket. At the end, the tenant is restored from them.")
  private @Nullable String backupTarget;

  @Option(names = "--tenant", description = "The tenant to create. It is kept for inspection.")
  private String tenant = "audit";

  @Option(names = "--keys", description = "The number of keys.")
  private int keyCount = 100_000;

  @Option(names = "--rate", description = "Messages per second, over all interfaces.")
  private int messagesPerSecond = 20_000;

  @Option(names = "--seconds", description = "How long to write. Faults must end by then.")
  private int durationSeconds = 60;

  @Option(names = "--deploy-interval-seconds", description = "The time between replacements.")
  private int deployIntervalSeconds = 10;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new AuditCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Recording.Settings settings =
        new Recording.Settings(
            ClientOptions.of(addresses, token).withCaCertificate(caCertificate),
            httpUrls,
            kafkaBootstrapServers,
            backupTarget,
            tenant,
            keyCount,
            messagesPerSecond,
            Duration.ofSeconds(deployIntervalSeconds));
    try (Recording recording = new Recording(settings)) {
      History history = recording.history;
      for (int second = 0; second < durationSeconds; second++) {
        Thread.sleep(Duration.ofSeconds(1));
        printProgress(history);
      }
      recording.finish();
      HistoryChecker.check(history);
      printResult(history);
      return history.violations.getCounts().isEmpty() ? 0 : 1;
    }
  }

  private static void printProgress(History history) {
    Map<String, Long> counters = history.getCounters();
    counters.keySet().removeIf(name -> !name.matches("output.*|.*APPLIED|http.batch|scenario.*"));
    System.err.printf(
        "%s %d ns %s %s%n",
        Instant.now(), History.getTimeNanos(), counters, history.violations.getCounts());
  }

  private static void printResult(History history) {
    System.out.println(
        "messages "
            + history.getMessages().stream()
                .collect(Collectors.groupingBy(SentMessage::getOutcome, Collectors.counting())));
    history.getCounters().forEach((name, count) -> System.out.println(name + " " + count));
    history.violations.getExamples().forEach(System.out::println);
    System.out.println("violations " + history.violations.getCounts());
  }
}
