package dev.pawl.cli;

import static java.util.Objects.requireNonNull;

import dev.pawl.cli.options.ClientCommand;
import dev.pawl.cli.options.ModuleFiles;
import dev.pawl.cli.options.ModuleName;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.Progress;
import dev.pawl.cli.terminal.TerminalText;
import dev.pawl.client.Admin;
import dev.pawl.client.InstanceImport;
import dev.pawl.client.PawlClient;
import dev.pawl.input.InstanceStateReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.Limits;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "instance",
    description = "Inspects and changes instances: one per module and key.",
    subcommands = {
      InstanceListCommand.class,
      InstanceCommand.Get.class,
      InstanceCommand.Put.class,
      InstanceCommand.Import.class,
      InstanceRebuildCommand.class,
      InstanceCommand.Reset.class,
      InstanceCommand.Delete.class,
      InstanceCommand.Evict.class,
      InstanceReplayCommand.class
    })
@SuppressWarnings("NullAway.Init")
final class InstanceCommand {
  private InstanceCommand() {}

  abstract static class OneInstance extends ClientCommand {
    @Parameters(index = "0", paramLabel = ModuleName.LABEL, description = "The module.")
    ModuleName name;

    @Parameters(
        index = "1",
        paramLabel = "KEY",
        description = "Put -- before one that starts with -.")
    String key;
  }

  abstract static class OneOrAllInstances extends ClientCommand {
    @Parameters(index = "0", paramLabel = ModuleName.LABEL, description = "The module.")
    ModuleName name;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "KEY",
        description = "Put -- before one that starts with -.")
    @Nullable String key;

    @Option(names = "--all", description = "Every instance of the module, instead of KEY.")
    boolean selectsAll;
  }

  abstract static class ChangeOneInstance extends OneInstance {
    private final Change change;
    private final String pastTense;

    @Option(
        names = "--if-generation",
        paramLabel = "N",
        description =
            "Fails if the instance was created, reset, put, rebuilt or moved to another version after generation N.")
    private @Nullable Long ifGeneration;

    ChangeOneInstance(Change change, String pastTense) {
      this.change = change;
      this.pastTense = pastTense;
    }

    @Override
    public void run(PawlClient client, Printer printer) {
      client
          .getAdmin()
          .changeInstance(name.tenant(), name.stream(), name.module(), key, change, ifGeneration);
      printer.printOutcome(
          pastTense + " instance " + key + " of " + name + ".",
          new Row().add("key", key).add("change", change.name().toLowerCase(Locale.ROOT)));
    }
  }

  @Command(name = "get", description = "Shows an instance's committed state and timers.")
  static final class Get extends OneInstance {
    @Override
    public void run(PawlClient client, Printer printer) {
      printer.printRecord(
          Rows.describeInstance(
              client.getAdmin().getInstance(name.tenant(), name.stream(), name.module(), key)));
    }
  }

  @Command(name = "put", description = "Replaces an instance's state, or creates the instance.")
  static final class Put extends OneInstance {
    @Option(
        names = "--state-file",
        required = true,
        paramLabel = "FILE",
        description = "The state's bytes.")
    private Path stateFile;

    @Option(
        names = "--if-etag",
        paramLabel = "ETAG",
        description =
            "Fails if the instance has changed since a read showed this etag. With 'absent', fails if it exists.")
    private @Nullable String ifEtag;

    @Option(
        names = "--if-generation",
        paramLabel = "N",
        description = "With --if-state-sha256, the condition for a cluster that shows no etags.")
    private @Nullable Long ifGeneration;

    @Option(
        names = "--if-state-sha256",
        paramLabel = "HEX",
        description =
            "Fails if a callback has changed the state that had this hash. Needs --if-generation.")
    private @Nullable String ifStateSha256;

    @Override
    public void validateArguments() {
      if (ifStateSha256 != null && ifGeneration == null) {
        throw createUsageError("--if-state-sha256 needs --if-generation");
      } else if (ifEtag != null && ifGeneration != null) {
        throw createUsageError("--if-etag includes the generation, so omit --if-generation");
      }
    }

    @Override
    public void run(PawlClient client, Printer printer) throws IOException {
      byte[] state = ModuleFiles.readBytes(stateFile, "state", Limits.MAX_STATE_BYTES);
      Admin admin = client.getAdmin();
      if (ifEtag != null) {
        admin.putInstanceIfEtag(name.tenant(), name.stream(), name.module(), key, state, ifEtag);
      } else if (ifStateSha256 == null) {
        admin.putInstance(name.tenant(), name.stream(), name.module(), key, state, ifGeneration);
      } else {
        admin.putInstanceIfUnchanged(
            name.tenant(),
            name.stream(),
            name.module(),
            key,
            state,
            requireNonNull(ifGeneration),
            ifStateSha256);
      }
      printer.printOutcome(
          "Put " + state.length + " bytes into instance " + key + " of " + name + ".",
          new Row().add("key", key).add("change", "put"));
    }
  }

  @Command(name = "import", description = "Replaces the states of many instances, or creates them.")
  static final class Import extends ClientCommand {
    @Parameters(paramLabel = ModuleName.LABEL, description = "The module.")
    private ModuleName name;

    @Option(
        names = "--file",
        required = true,
        paramLabel = "FILE",
        description =
            "JSON Lines with key and state_base64, as 'instance list --json' prints them."
                + " A line with an etag is imported only if its instance is unchanged.")
    private Path file;

    @Option(
        names = "--overwrite",
        description = "Ignores etags, and so discards what has changed since the listing.")
    private boolean overwrites;

    @Override
    public void run(PawlClient client, Printer printer) throws IOException {
      if (Files.exists(file) && !Files.isRegularFile(file)) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT,
            file + " must be a regular file, because it is checked before it is imported");
      }
      InstanceImport states =
          client.getAdmin().startImport(name.tenant(), name.stream(), name.module());
      states.setConflictListener(
          conflict ->
              getErr()
                  .printf(
                      "line %d: conflict: instance %s does not match the line's etag%n",
                      conflict.lineNumber(), TerminalText.escape(conflict.key())));
      long totalCount =
          InstanceStateReader.readAll(
              Files.newInputStream(file), overwrites, (state, _) -> states.checkLayout(state));
      try (var _ =
          Progress.start(
              getErr(),
              () -> Progress.formatBar(states.getImportedCount(), totalCount, "states imported"))) {
        InstanceStateReader.readAll(Files.newInputStream(file), overwrites, states::add);
        states.finish();
      }
      printer.printOutcome(
          "Imported %,d states into %s.".formatted(states.getImportedCount(), name),
          new Row()
              .add("imported_count", states.getImportedCount())
              .add("conflict_count", states.getConflictCount()));
      if (states.getConflictCount() > 0) {
        throw states.createConflictError();
      }
    }
  }

  @Command(name = "reset", description = "Empties an instance's state, and cancels its timers.")
  static final class Reset extends ChangeOneInstance {
    Reset() {
      super(Change.RESET, "Reset");
    }
  }

  @Command(name = "delete", description = "Deletes an instance. A later message creates a new one.")
  static final class Delete extends ChangeOneInstance {
    Delete() {
      super(Change.DELETE, "Deleted");
    }
  }

  @Command(name = "evict", description = "Drops instances from memory. Their state is kept.")
  static final class Evict extends OneOrAllInstances {
    @Option(
        names = "--if-generation",
        paramLabel = "N",
        description =
            "Fails if the instance was created, reset, put, rebuilt or moved to another version after generation N.")
    private @Nullable Long ifGeneration;

    @Override
    public void validateArguments() {
      if (selectsAll == (key != null) || (selectsAll && ifGeneration != null)) {
        throw createUsageError("Specify either KEY or --all; only KEY takes --if-generation");
      }
    }

    @Override
    public void run(PawlClient client, Printer printer) {
      if (key == null) {
        long count = client.getAdmin().evictInstances(name.tenant(), name.stream(), name.module());
        printer.printOutcome(
            "Evicted %,d instances of %s.".formatted(count, name),
            new Row().add("evicted_count", count));
      } else {
        client
            .getAdmin()
            .changeInstance(
                name.tenant(), name.stream(), name.module(), key, Change.EVICT, ifGeneration);
        printer.printOutcome(
            "Evicted instance " + key + " of " + name + ".",
            new Row().add("key", key).add("change", "evict"));
      }
    }
  }
}
