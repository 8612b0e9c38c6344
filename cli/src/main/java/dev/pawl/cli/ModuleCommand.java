package dev.pawl.cli;

import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.StreamDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "module",
    description = "Creates, tries, deploys and manages modules.",
    subcommands = {
      ModuleNewCommand.class,
      ModuleRunCommand.class,
      ModuleCommand.Deploy.class,
      ModuleCommand.ListAll.class,
      ModuleCommand.ListVersions.class,
      ModuleCommand.RollBack.class,
      ModuleCommand.Remove.class
    })
@SuppressWarnings("NullAway.Init")
final class ModuleCommand {
  private ModuleCommand() {}

  private static Row createRow(ModuleName name) {
    return new Row()
        .add("tenant", name.tenant())
        .add("stream", name.stream())
        .add("module", name.module());
  }

  private static Row createRow(ModuleName name, ModuleDefinition.Version version) {
    return createRow(name)
        .add("version", version.number())
        .add("size_bytes", version.sizeBytes())
        .addTime("deployed_at", version.deployedAtMillis())
        .add("sha256", version.sha256());
  }

  abstract static class OneModule extends ClientCommand {
    @Parameters(index = "0", paramLabel = ModuleName.LABEL, description = "The module.")
    ModuleName name;

    void printDeployment(Printer printer, ModuleDefinition module) {
      ModuleDefinition.Version version = module.getCurrentVersion();
      printer.printOutcome(
          "Deployed " + name + " as version " + version.number() + ".", createRow(name, version));
    }
  }

  @Command(
      name = "deploy",
      description = "Deploys or replaces a module, and creates its stream if needed.")
  static final class Deploy extends OneModule {
    @Parameters(index = "1", paramLabel = "FILE", description = "A .wasm or .wat file.")
    private Path file;

    @Option(names = "--reset-state", description = "Discards every instance's state and timers.")
    private boolean resetsState;

    @Override
    void run(PawlClient client, Printer printer) throws IOException {
      byte[] wasm = ModuleFiles.readBinary(file);
      printDeployment(
          printer,
          client
              .getAdmin()
              .deployModule(name.tenant(), name.stream(), name.module(), wasm, resetsState));
    }
  }

  @Command(name = "list", description = "Lists modules with their current versions.")
  static final class ListAll extends ClientCommand {
    @Parameters(paramLabel = "TENANT[/STREAM]", arity = "0..1", description = "Lists only these.")
    private @Nullable String scope;

    @Override
    void run(PawlClient client, Printer printer) {
      for (StreamDefinition stream : findStreams(client.getAdmin())) {
        for (ModuleDefinition module : stream.modules()) {
          ModuleName name = new ModuleName(stream.tenant(), stream.name(), module.name());
          printer.printRow(createRow(name, module.getCurrentVersion()));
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
    void run(PawlClient client, Printer printer) {
      client
          .getAdmin()
          .getModule(name.tenant(), name.stream(), name.module())
          .versions()
          .forEach(version -> printer.printRow(createRow(name, version)));
    }
  }

  @Command(
      name = "rollback",
      description = "Deploys an earlier version's binary as a new version, and keeps the state.")
  static final class RollBack extends OneModule {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "VERSION",
        description = "By default, the one before the current.")
    private int version;

    @Override
    void run(PawlClient client, Printer printer) {
      printDeployment(
          printer,
          client.getAdmin().rollBackModule(name.tenant(), name.stream(), name.module(), version));
    }
  }

  @Command(name = "remove", description = "Removes a module with its instances.")
  static final class Remove extends OneModule {
    @Override
    void run(PawlClient client, Printer printer) {
      client.getAdmin().removeModule(name.tenant(), name.stream(), name.module());
      printer.printOutcome("Removed module " + name + ".", createRow(name));
    }
  }
}
