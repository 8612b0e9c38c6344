package dev.pawl.cli;

import static java.util.Objects.requireNonNull;

import dev.pawl.cli.options.ModuleName;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.TextPrinter;
import dev.pawl.client.ModuleStats;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.Rollout;
import dev.pawl.server.rendering.Rows;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The subcommands of {@code pawl module} that follow {@code deploy --percent}. */
final class RolloutCommands {
  private RolloutCommands() {}

  private static String describeRollout(ModuleName name, Rollout rollout) {
    String state =
        switch (rollout.state()) {
          case RUNNING ->
              "is running on %d%% of the keys; the others run version %d"
                  .formatted(rollout.percent(), rollout.previousVersion());
          case COMPLETED -> "is complete";
          case ABORTED -> "was aborted at %d%%".formatted(rollout.percent());
          case STOPPED ->
              "stopped by itself at %d%%: %s".formatted(rollout.percent(), rollout.stopReason());
        };
    return "The rollout of version %d of %s %s.".formatted(rollout.version(), name, state);
  }

  private static String describeChange(ModuleName name, Deployment deployment) {
    return (deployment.isChanged() ? "" : "Nothing changed. ")
        + describeRollout(name, requireNonNull(deployment.module().lastRollout()));
  }

  @Command(
      name = "promote",
      description = "Gives a rollout's new version to more keys. A repeat changes nothing.")
  static final class Promote extends ModuleCommand.OneModule {
    @Option(
        names = "--percent",
        paramLabel = "N",
        description = "The new share of the keys (default: 100, which completes the rollout).")
    private int percent = Rollout.FULL_PERCENT;

    @Override
    public void run(PawlClient client, Printer printer) {
      Deployment deployment =
          client.getAdmin().promoteRollout(name.tenant(), name.stream(), name.module(), percent);
      printer.printOutcome(describeChange(name, deployment), describeDeployment(deployment));
    }
  }

  @Command(
      name = "abort",
      description =
          "Ends a rollout with a rollback to its previous version. A repeat changes nothing.")
  static final class Abort extends ModuleCommand.OneModule {

    @Override
    public void run(PawlClient client, Printer printer) {
      Deployment deployment =
          client.getAdmin().abortRollout(name.tenant(), name.stream(), name.module());
      var current = deployment.module().getCurrentVersion();
      printer.printOutcome(
          "%s Version %d restores version %d.%s"
              .formatted(
                  describeChange(name, deployment),
                  current.number(),
                  current.restoredNumber(),
                  describeConvertedInstances(deployment.module())),
          describeDeployment(deployment));
    }
  }

  @Command(
      name = "stats",
      description =
          "Compares the callbacks, traps, outputs and fuel of the last rollout's versions.")
  static final class Stats extends ModuleCommand.OneModule {
    @Override
    public void run(PawlClient client, Printer printer) {
      ModuleStats stats =
          client.getAdmin().getModuleStats(name.tenant(), name.stream(), name.module());
      if (printer instanceof TextPrinter) {
        stats.versions().forEach(version -> printer.printRow(Rows.describeVersionStats(version)));
        printer.flush();
      }
      Rollout rollout = stats.module().lastRollout();
      printer.printOutcome(
          rollout == null
              ? "Callbacks are counted by version during a rollout; start one with 'pawl module deploy --percent'."
              : describeRollout(name, rollout),
          ModuleCommand.createRow(name).addAll(Rows.describeModuleStats(stats)));
    }
  }
}
