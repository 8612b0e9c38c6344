package dev.pawl.cli.demo;

import dev.pawl.client.PawlClient;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Runs {@link Demo} on a temporary cluster, which a shutdown hook also deletes on Ctrl-C. */
@Command(
    name = "demo",
    description = {
      "Stream a simulated fleet through a temporary cluster, kill a leader, and verify the result.",
      "Exits with 1 if any instance or alert differs from a replay of the acknowledged messages."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the annotated field.
public final class DemoCommand implements Callable<Integer> {
  private static final LocalClusterSpec CLUSTER_SPEC =
      LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(12);
  private static final int MAX_PRINTED_MISMATCH_COUNT = 10;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InvalidModuleException {
    PrintWriter out = spec.commandLine().getOut();
    out.println("Starting " + CLUSTER_SPEC.nodeCount() + " node processes...");
    List<String> mismatches;
    try (LocalCluster cluster = LocalCluster.startTemporary(CLUSTER_SPEC);
        PawlClient client = cluster.connect()) {
      out.println("The cluster is ready in " + cluster.getDirectory());
      mismatches = new Demo(cluster, client, out).run();
    }
    out.println("Stopped the nodes and deleted their data.");
    if (mismatches.isEmpty()) {
      out.println("Verified: every instance and alert matches the replay.");
      return ExitCode.OK;
    }
    PrintWriter err = spec.commandLine().getErr();
    err.println("error: " + mismatches.size() + " results differ from the replay");
    mismatches.stream().limit(MAX_PRINTED_MISMATCH_COUNT).forEach(line -> err.println("  " + line));
    return ExitCode.SOFTWARE;
  }
}
