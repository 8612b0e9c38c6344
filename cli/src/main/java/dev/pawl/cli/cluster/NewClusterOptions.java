package dev.pawl.cli.cluster;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code cluster up} and {@code cluster init} share. */
final class NewClusterOptions {
  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The partition count of a new cluster (default: 240; up: 21 per node).")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Sets a key in each new node's configuration file, such as memory-mib=4096.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--json", description = "Prints the cluster's status as JSON.")
  boolean isJson;

  int getPartitionCount(int defaultCount) {
    return Objects.requireNonNullElse(partitionCount, defaultCount);
  }
}
