package dev.pawl.cli;

import dev.pawl.cli.options.ClientCommand;
import dev.pawl.cli.options.ModuleName;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.Progress;
import dev.pawl.cli.terminal.TerminalText;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.InstanceQuery;
import dev.pawl.protocol.values.InstanceQuery.Summary;
import dev.pawl.server.rendering.QueryRows;
import dev.pawl.server.rendering.Row;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Lists, filters or counts a module's instances.")
@SuppressWarnings("NullAway.Init")
final class InstanceListCommand extends ClientCommand {
  @Parameters(paramLabel = ModuleName.LABEL, description = "The module.")
  private ModuleName name;

  @Option(
      names = "--outdated",
      description =
          "Lists only those that a failed upgrade or a rollback left on an earlier version.")
  private boolean listsOnlyOutdated;

  @Option(
      names = "--where",
      paramLabel = "EXPRESSION",
      description = "A CEL condition on key and the JSON state, such as 'state.speed > 90'.")
  private @Nullable String where;

  @Option(
      names = "--fields",
      paramLabel = "A,B",
      description =
          "Shows only the key and these fields of the JSON state, such as speed,position.lat.")
  private @Nullable String fields;

  @Option(names = "--count", description = "Shows only the number of instances.")
  private boolean isCountOnly;

  @Override
  public void run(PawlClient client, Printer printer) {
    if (isCountOnly && fields != null) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "--count shows no --fields; omit one");
    }
    Admin admin = client.getAdmin();
    Summary summary =
        isCountOnly && !listsOnlyOutdated
            ? admin.countInstances(name.tenant(), name.stream(), name.module(), where)
            : listInstances(admin, printer);
    if (isCountOnly) {
      printer.printRecord(QueryRows.describeCounts(summary));
    }
    if (summary.unreadableCount() > 0) {
      printer.drain();
      getErr().printf("Left out unreadable instances: %,d, such as%n", summary.unreadableCount());
      summary
          .unreadableSamples()
          .forEach(
              sample ->
                  getErr()
                      .println("  " + TerminalText.escape(sample.key() + ": " + sample.reason())));
    }
  }

  private Summary listInstances(Admin admin, Printer printer) {
    ModuleDefinition module = admin.getModule(name.tenant(), name.stream(), name.module());
    InstanceQuery query =
        new InstanceQuery(where, fields == null ? List.of() : List.of(fields.split(",", -1)));
    AtomicLong listedCount = new AtomicLong();
    AtomicLong selectedCount = new AtomicLong();
    Consumer<Instance> action =
        instance -> {
          if (!listsOnlyOutdated
              || instance.moduleVersion() != module.getTargetVersion(instance.key())) {
            selectedCount.incrementAndGet();
            if (!isCountOnly) {
              Row row = QueryRows.describeMatch(query, instance);
              printer.printRow(
                  printsJson && fields == null
                      ? row.add("layout", findLayout(module, instance))
                      : row);
            }
          }
          listedCount.incrementAndGet();
        };
    Summary summary = Summary.EMPTY;
    try (var _ =
        Progress.startBesideRows(
            getErr(), () -> "%,d instances listed".formatted(listedCount.get()))) {
      if (where == null && fields == null) {
        admin.forEachInstance(name.tenant(), name.stream(), name.module(), action);
      } else {
        summary = admin.queryInstances(name.tenant(), name.stream(), name.module(), query, action);
      }
    }
    return new Summary(selectedCount.get(), summary.unreadableCount(), summary.unreadableSamples());
  }

  /** Returns null for a version that is newer than {@code module}, or lost. */
  private static @Nullable Integer findLayout(ModuleDefinition module, Instance instance) {
    return module
        .findVersion(instance.moduleVersion())
        .map(ModuleDefinition.Version::layout)
        .orElse(null);
  }
}
