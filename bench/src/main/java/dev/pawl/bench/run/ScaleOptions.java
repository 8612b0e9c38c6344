package dev.pawl.bench.run;

import picocli.CommandLine.Option;

/**
 * The options that measure a cluster with many tenants.
 *
 * @param hasNarrowStreams whether a stream's slice count follows its share of the keys
 * @param deploysPerSecond of each client, during each timed part
 * @param restartsCluster whether all nodes are killed and started before the verification
 */
public record ScaleOptions(
    boolean hasNarrowStreams, int deploysPerSecond, boolean restartsCluster) {
  public static final ScaleOptions DEFAULT = new ScaleOptions(false, 0, false);

  private static final int MAX_DEPLOYS_PER_SECOND = 1_000;

  public ScaleOptions {
    BenchmarkOptions.checkRange("deploy rate", deploysPerSecond, 0, MAX_DEPLOYS_PER_SECOND);
  }

  /** The picocli mixin that parses the options. */
  public static final class Arguments {
    @Option(
        names = "--narrow-streams",
        description = "Gives each stream slices in proportion to its keys, and at least one.")
    private boolean hasNarrowStreams;

    @Option(
        names = "--deploy-rate",
        paramLabel = "N",
        description = "Also replaces N modules a second, and prints the deploys' latency.")
    private int deploysPerSecond;

    @Option(
        names = "--restart",
        description = "Kills and starts all nodes before the verification, and prints the time.")
    private boolean restartsCluster;

    public ScaleOptions createOptions() {
      return new ScaleOptions(hasNarrowStreams, deploysPerSecond, restartsCluster);
    }
  }
}
