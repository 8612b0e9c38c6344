package dev.pawl.verify.soak;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compares a node's live heap with its accounts, to find memory that nothing charges. */
final class HeapCheck {
  /** Classes, the JavaScript engine, buffers of fixed size, and work that is in progress. */
  static final long MARGIN_BYTES = 48 << 20;

  /** Memory that is uncharged only while a thread works on it does not outlast these. */
  private static final int SAMPLE_COUNT = 3;

  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int LISTED_CLASS_COUNT = 12;
  private static final Pattern ACCOUNT =
      Pattern.compile("pawl_memory_used_bytes\\{account=\"(.+)\"} (\\d+)");

  record Sample(long liveBytes, Map<String, Long> chargedBytes, List<String> histogram) {
    long getUnchargedBytes() {
      return liveBytes - chargedBytes.getOrDefault("heap", 0L);
    }

    @Override
    public String toString() {
      return "%d MiB live, of which %d are not charged; accounts in MiB: %s%n%s"
          .formatted(
              liveBytes >> 20,
              getUnchargedBytes() >> 20,
              chargedBytes.entrySet().stream()
                  .filter(entry -> entry.getValue() >> 20 > 0)
                  .map(entry -> entry.getKey() + " " + (entry.getValue() >> 20))
                  .collect(joining(", ")),
              histogram.stream().limit(LISTED_CLASS_COUNT).collect(joining("\n")));
    }
  }

  private final LocalCluster cluster;

  HeapCheck(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns null if the live heap exceeds the accounts by no more than the margin. */
  @Nullable String findViolation(int nodeId) throws IOException {
    Sample sample = takeSample(nodeId);
    for (int count = 1; sample.getUnchargedBytes() > MARGIN_BYTES; count++) {
      if (count == SAMPLE_COUNT) {
        return "node " + nodeId + " has " + sample;
      }
      sample = takeSample(nodeId);
    }
    return null;
  }

  /** Collects the node's garbage, which pauses it. */
  Sample takeSample(int nodeId) throws IOException {
    long pid =
        cluster
            .findProcess(nodeId)
            .orElseThrow(() -> new IOException("node " + nodeId + " has exited"))
            .pid();
    Process jcmd =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home", ""), "bin", "jcmd").toString(),
                Long.toString(pid),
                "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    List<String> lines = readText(jcmd.getInputStream()).lines().toList();
    if (lines.isEmpty() || !lines.getLast().startsWith("Total")) {
      throw new IOException("jcmd gave no histogram of node " + nodeId + ": " + lines);
    }
    long liveBytes = Long.parseLong(lines.getLast().replaceFirst(".* ", ""));
    return new Sample(liveBytes, readAccounts(nodeId), lines.subList(3, lines.size()));
  }

  private Map<String, Long> readAccounts(int nodeId) throws IOException {
    URLConnection connection =
        URI.create(cluster.getConfig(nodeId).findHttpUrl().orElseThrow() + "/metrics")
            .toURL()
            .openConnection();
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "Bearer " + cluster.getClientOptions().token());
    Map<String, Long> bytesByAccount = new LinkedHashMap<>();
    for (Matcher line = ACCOUNT.matcher(readText(connection.getInputStream())); line.find(); ) {
      bytesByAccount.put(
          requireNonNull(line.group(1)), Long.parseLong(requireNonNull(line.group(2))));
    }
    return bytesByAccount;
  }

  private static String readText(InputStream input) throws IOException {
    try (input) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
