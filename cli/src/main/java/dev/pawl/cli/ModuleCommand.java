package dev.pawl.cli;

import dev.pawl.cli.options.ClientCommand;
import dev.pawl.cli.options.InputOptions;
import dev.pawl.cli.options.ModuleFiles;
import dev.pawl.cli.options.ModuleName;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "module",
    description = "Creates, tries, deploys and manages modules.",
    subcommands = {
      ModuleNewCommand.class,
      ModuleRunCommand.class,
      ModuleBacktestCommand.class,
      ModuleCommand.Deploy.class,
      RolloutCommands.Promote.class,
      RolloutCommands.Abort.class,
      RolloutCommands.Stats.class,
      ModuleConfigCommand.class,
      ModuleCommand.ListAll.class,
      ModuleCommand.ListVersions.class,
      ModuleCommand.RollBack.class,
      ModuleMigrateCommand.class,
      ModuleCommand.Remove.class
    })
@SuppressWarnings("NullAway.Init")
final class ModuleCommand {
  private ModuleCommand() {}

  static Row createRow(ModuleName name) {
    return new Row()
        .add("tenant", name.tenant())
        .add("stream", name.stream())
        .add("module", name.module());
  }

  private static Row createRow(ModuleName name, ModuleDefinition.Version version) {
    return createRow(name).addAll(Rows.describeVersion(version));
  }

  abstract static class OneModule extends ClientCommand {
    @Parameters(index = "0", paramLabel = ModuleName.LABEL, description = "The module.")
    ModuleName name;

    void printDeployment(Printer printer, Deployment deployment, String summary) {
      ModuleDefinition.Version version = deployment.module().getCurrentVersion();
      String origin =
          version.isRollback() ? ", a rollback to version " + version.restoredNumber() : "";
      printer.printOutcome(
          deployment.isChanged()
              ? summary
              : "Nothing changed: %s already runs that binary and configuration as version %d%s."
                  .formatted(name, version.number(), origin),
          describeDeployment(deployment));
    }

    Row describeDeployment(Deployment deployment) {
      return createRow(name)
          .addAll(Rows.describeCurrentVersion(deployment.module()))
          .add("changed", deployment.isChanged());
    }

    /** Says what stays behind, if a rollback has returned to an earlier layout. */
    String describeConvertedInstances(ModuleDefinition module) {
      List<ModuleDefinition.Version> versions = module.versions();
      ModuleDefinition.Version current = versions.getLast();
      if (versions.size() == 1 || versions.get(versions.size() - 2).layout() <= current.layout()) {
        return "";
      }
      return (" Instances that a later version has converted or created stay on that version. List them with"
              + " 'pawl instance list %s --outdated'. Rebuild them, or deploy a binary that accepts their layout.")
          .formatted(name);
    }
  }

  @Command(
      name = "deploy",
      description =
          "Deploys or replaces a module, and creates its stream if needed. A repeat changes nothing.")
  static final class Deploy extends OneModule {
    @Parameters(index = "1", paramLabel = "FILE", description = "A .wasm, .wat or .js file.")
    private Path file;

    @Option(names = "--reset-state", description = "Discards every instance's state and timers.")
    private boolean resetsState;

    @Option(
        names = "--config",
        paramLabel = "FILE",
        description = "Replaces the configuration in the same change (default: keep it).")
    private @Nullable Path configFile;

    @Option(
        names = "--warm-up",
        paramLabel = "FILE",
        description = "Messages that run once before the module's image is taken, with no effect.")
    private @Nullable Path warmUpFile;

    @Option(
        names = "--percent",
        paramLabel = "N",
        description =
            "Starts a rollout, in which only this share of the keys gets the new version.")
    private @Nullable Integer percent;

    @Option(
        names = "--slices",
        paramLabel = "N",
        description = "The number of partitions of a new stream (default: all).")
    private @Nullable Integer sliceCount;

    @Mixin private InputOptions inputOptions;

    private String describeConversion(ModuleDefinition module) {
      List<ModuleDefinition.Version> versions = module.versions();
      int layout = versions.getLast().layout();
      return versions.size() == 1 || versions.get(versions.size() - 2).layout() >= layout
          ? ""
          : " Each instance converts to layout %d when it is next used, or with 'pawl module migrate %s'."
              .formatted(layout, name);
    }

    @Override
    public void run(PawlClient client, Printer printer) throws IOException {
      byte[] wasm = ModuleFiles.readBinary(file, warmUpFile, inputOptions);
      Deployment deployment =
          client
              .getAdmin()
              .deployVersion(
                  new DeployModule(
                      name.tenant(),
                      name.stream(),
                      name.module(),
                      wasm,
                      resetsState,
                      configFile == null ? null : ModuleFiles.readConfig(configFile),
                      percent,
                      sliceCount));
      ModuleDefinition module = deployment.module();
      Rollout rollout = module.findRunningRollout();
      String details =
          rollout == null
              ? describeConversion(module)
              : (" It runs on %d%% of the keys. Compare the versions with 'pawl module stats %s', and then run"
                      + " 'pawl module promote' or 'pawl module abort'.")
                  .formatted(rollout.percent(), name);
      printDeployment(
          printer,
          deployment,
          "Deployed %s as version %d.%s"
              .formatted(name, module.getCurrentVersion().number(), details));
    }
  }

  @Command(name = "list", description = "Lists modules with their current versions.")
  static final class ListAll extends ClientCommand {
    @Parameters(paramLabel = "TENANT[/STREAM]", arity = "0..1", description = "Lists only these.")
    private @Nullable String scope;

    @Override
    public void run(PawlClient client, Printer printer) {
      for (StreamDefinition stream : findStreams(client.getAdmin())) {
        for (ModuleDefinition module : stream.modules()) {
          ModuleName name = new ModuleName(stream.tenant(), stream.name(), module.name());
          printer.printRow(createRow(name).addAll(Rows.describeCurrentVersion(module)));
        }
      }
    }

    private List<StreamDefinition> findStreams(Admin admin) {
      if (scope == null || !scope.contains("/")) {
        return admin.listStreams(scope);
      }
      String[] parts = scope.split("/", 2);
      return List.of(admin.describeStream(parts[0], parts[1]));
    }
  }

  @Command(name = "versions", description = "Lists a module's versions since its last reset.")
  static final class ListVersions extends OneModule {
    @Override
    public void run(PawlClient client, Printer printer) {
      client
          .getAdmin()
          .getModule(name.tenant(), name.stream(), name.module())
          .versions()
          .forEach(version -> printer.printRow(createRow(name, version)));
    }
  }

  @Command(
      name = "rollback",
      description =
          "Returns to an earlier version's binary and configuration, and keeps the state. A repeat changes nothing.")
  static final class RollBack extends OneModule {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "VERSION",
        description = "By default, the one before the last deploy or change of configuration.")
    private int version;

    @Override
    public void run(PawlClient client, Printer printer) {
      Deployment deployment =
          client.getAdmin().restoreVersion(name.tenant(), name.stream(), name.module(), version);
      ModuleDefinition.Version current = deployment.module().getCurrentVersion();
      printDeployment(
          printer,
          deployment,
          "Rolled %s back to version %d, as version %d.%s"
              .formatted(
                  name,
                  current.restoredNumber(),
                  current.number(),
                  describeConvertedInstances(deployment.module())));
    }
  }

  @Command(name = "remove", description = "Removes a module with its instances.")
  static final class Remove extends OneModule {
    @Override
    public void run(PawlClient client, Printer printer) {
      client.getAdmin().removeModule(name.tenant(), name.stream(), name.module());
      printer.printOutcome("Removed module " + name + ".", createRow(name));
    }
  }
}
