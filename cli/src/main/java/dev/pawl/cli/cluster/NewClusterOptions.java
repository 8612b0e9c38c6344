package dev.pawl.cli.cluster;

import dev.pawl.protocol.NodeRequest.InitCluster;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that {@code cluster up} and {@code cluster init} share. */
final class NewClusterOptions {
  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The partition count of a new cluster (default: ${DEFAULT-VALUE}).")
  int partitionCount = InitCluster.DEFAULT_PARTITION_COUNT;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Sets a key in each new node's configuration file, such as memory-mib=4096.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--json", description = "Prints the cluster's status as JSON.")
  boolean isJson;
}
