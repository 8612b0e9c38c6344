package dev.pawl.bench;

import dev.pawl.server.local.LocalClusterSpec;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The picocli mixin that configures the temporary cluster of a benchmark. */
final class TemporaryClusterOptions {
  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes of the temporary cluster (default: 3).")
  private int nodeCount = 3;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Configures the temporary cluster's nodes, such as instance-memory-mib=1024.")
  private Map<String, String> settings = new LinkedHashMap<>();

  boolean hasSettings() {
    return !settings.isEmpty();
  }

  /** Throws a usage error of {@code commandLine} if {@code --nodes} is out of range. */
  LocalClusterSpec createSpec(CommandLine commandLine) {
    LocalClusterSpec spec;
    try {
      spec = LocalClusterSpec.ofNodes(nodeCount);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(commandLine, String.valueOf(e.getMessage()));
    }
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      spec = spec.withSetting(setting.getKey(), setting.getValue());
    }
    return spec;
  }
}
