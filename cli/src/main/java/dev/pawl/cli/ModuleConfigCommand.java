package dev.pawl.cli;

import dev.pawl.cli.options.ModuleFiles;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.ModuleConfig;
import dev.pawl.server.rendering.Row;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "config",
    description = "Sets and prints a module's configuration.",
    subcommands = {ModuleConfigCommand.SetConfig.class, ModuleConfigCommand.GetConfig.class})
@SuppressWarnings("NullAway.Init")
final class ModuleConfigCommand {
  private ModuleConfigCommand() {}

  @Command(
      name = "set",
      description =
          "Replaces the configuration for all instances, and keeps their state. A repeat changes nothing.")
  static final class SetConfig extends ModuleCommand.OneModule {
    @Parameters(index = "1", paramLabel = "FILE", description = "Any bytes, up to 1 MiB.")
    private Path file;

    @Override
    public void run(PawlClient client, Printer printer) throws IOException {
      Deployment deployment =
          client
              .getAdmin()
              .setModuleConfig(
                  name.tenant(), name.stream(), name.module(), ModuleFiles.readConfig(file));
      printDeployment(
          printer,
          deployment,
          "Configured %s as version %d."
              .formatted(name, deployment.module().getCurrentVersion().number()));
    }
  }

  @Command(name = "get", description = "Prints the current configuration.")
  static final class GetConfig extends ModuleCommand.OneModule {
    @Override
    public void run(PawlClient client, Printer printer) throws IOException {
      ModuleConfig current =
          client.getAdmin().getModuleConfig(name.tenant(), name.stream(), name.module());
      printer.printFile(
          current.config(),
          new Row().add("version", current.version()).add("config", current.config()));
    }
  }
}
