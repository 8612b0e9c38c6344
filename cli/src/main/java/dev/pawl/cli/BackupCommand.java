package dev.pawl.cli;

import static java.util.Objects.requireNonNullElse;

import dev.pawl.backup.Backups;
import dev.pawl.backup.Backups.Summary;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.RestoreOptions;
import dev.pawl.backup.RestoreResult;
import dev.pawl.backup.repository.DamagedBackupException;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.cli.options.ClientCommand;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.Progress;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.StateVersions;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.local.ClusterOptions;
import dev.pawl.server.rendering.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description = "Backs up a running cluster to a directory or S3, and restores it.",
    subcommands = {
      BackupCommand.Create.class,
      BackupCommand.ListAll.class,
      BackupCommand.Verify.class,
      BackupCommand.Restore.class
    })
@SuppressWarnings("NullAway.Init")
final class BackupCommand {
  private BackupCommand() {}

  static final class TargetOption {
    @Option(
        names = "--target",
        required = true,
        paramLabel = "TARGET",
        description = "A directory, or s3://BUCKET/PREFIX with the usual AWS_* variables.")
    private String location;
  }

  static final class BackupOption {
    @Option(
        names = "--backup",
        paramLabel = "ID",
        description = "The backup (default: the latest).")
    private @Nullable String id;
  }

  private static Row createRow(Summary backup) {
    return new Row()
        .add("id", backup.id())
        .add("created_at", Instant.ofEpochMilli(backup.createdAtMillis()).toString())
        .add("tenant_count", backup.tenantCount())
        .add("size_bytes", backup.sizeBytes())
        .add("copied_bytes", backup.copiedBytes());
  }

  @Command(name = "create", description = "Copies what has changed since the target's last backup.")
  static final class Create extends ClientCommand {
    private static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(30);

    /** The errors that no later attempt of this process can overcome. */
    private static final Set<ErrorCode> FATAL_CODES =
        Set.of(ErrorCode.UNAUTHENTICATED, ErrorCode.PERMISSION_DENIED, ErrorCode.CLUSTER_MISMATCH);

    @Mixin private TargetOption target;

    @Option(
        names = "--keep",
        paramLabel = "N",
        description = "Then deletes all but the last N backups (default: deletes none).")
    private @Nullable Integer keptCount;

    @Option(names = "--full", description = "Shares no data with earlier backups.")
    private boolean isFull;

    @Option(names = "--follow", description = "Repeats the backup until the command is stopped.")
    private boolean follows;

    @Option(
        names = "--interval",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "With --follow, the time from one backup's start to the next (default: 30s).")
    private @Nullable Duration interval;

    @Override
    public void validateArguments() {
      if (keptCount != null && keptCount < 1) {
        throw createUsageError("--keep must be positive");
      } else if (interval != null && !(follows && interval.isPositive())) {
        throw createUsageError("--interval must be positive, and needs --follow");
      }
    }

    @Override
    public void run(PawlClient client, Printer printer) {
      try (ObjectStore store = ObjectStore.open(target.location)) {
        Backups backups = new Backups(store);
        ClusterAccess cluster = ClusterAccess.of(client);
        if (follows) {
          followCluster(backups, cluster, printer);
          return;
        }
        Summary backup;
        try (Progress _ = Progress.start(getErr(), backups::describeProgress)) {
          backup = backups.createBackup(cluster, isFull);
        }
        printer.printRecord(createRow(backup));
        finishBackup(backups, cluster, backup, isFull);
      }
    }

    /** A failure of the first backup ends the command, since it may show a wrong option. */
    private void followCluster(Backups backups, ClusterAccess cluster, Printer printer) {
      if (keptCount == null) {
        getErr().println("Without --keep, every backup stays in the target.");
      }
      Duration period = requireNonNullElse(interval, DEFAULT_INTERVAL);
      boolean hasBackup = false;
      while (true) {
        long startNanos = System.nanoTime();
        try {
          boolean isFirst = !hasBackup;
          Summary backup =
              isFirst ? backups.createBackup(cluster, isFull) : backups.createNextBackup(cluster);
          hasBackup = true;
          printer.printRow(createRow(backup));
          printer.drain();
          getOut().flush();
          finishBackup(backups, cluster, backup, isFirst && isFull);
        } catch (PawlException | UncheckedIOException | DamagedBackupException e) {
          if (!hasBackup
              || (e instanceof PawlException failure && FATAL_CODES.contains(failure.getCode()))) {
            throw e;
          }
          getErr().println("warning: %s; the next backup follows".formatted(e.getMessage()));
        }
        getErr().flush();
        try {
          Thread.sleep(period.minusNanos(System.nanoTime() - startNanos));
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          return;
        }
      }
    }

    private void finishBackup(
        Backups backups, ClusterAccess cluster, Summary backup, boolean wasFull) {
      try {
        backups.reportBackup(cluster, backup);
      } catch (PawlException e) {
        getErr()
            .println(
                "warning: the backup is complete, but pawl_backup_age_seconds may not show it: "
                    + e.getMessage());
      }
      if (keptCount != null) {
        backups
            .deleteOldBackups(cluster, keptCount, wasFull && keptCount == 1 ? backup.id() : null)
            .forEach(id -> getErr().println("Deleted backup " + id + "."));
      }
    }
  }

  @Command(
      name = "restore",
      description = "Restores tenants into a running cluster that lacks them.")
  static final class Restore extends ClientCommand {
    @Mixin private TargetOption target;
    @Mixin private BackupOption backup;

    @Option(names = "--tenant", paramLabel = "NAME", description = "Restores only this tenant.")
    private @Nullable String tenant;

    @Option(
        names = "--reset-time",
        description =
            "Lets the instances' time go back, if the backup's is ahead. Their timers keep their deadlines.")
    private boolean resetsTime;

    @Option(
        names = "--resume-tokens",
        description = "Suspends no token, even if the ledger may lack its revocation.")
    private boolean resumesTokens;

    @Option(
        names = "--accept-incomplete-ledger",
        description =
            "Restores even if erased keys may return, or timers may fire while their senders' tokens are suspended.")
    private boolean acceptsIncompleteLedger;

    @Override
    public void run(PawlClient client, Printer printer) {
      try (ObjectStore store = ObjectStore.open(target.location)) {
        Backups backups = new Backups(store);
        String id = backups.resolveId(backup.id);
        RestoreResult result;
        try (Progress _ = Progress.start(getErr(), backups::describeProgress)) {
          result =
              backups.runRestore(
                  ClusterAccess.of(client),
                  id,
                  new RestoreOptions(tenant, resetsTime, resumesTokens, acceptsIncompleteLedger),
                  Restore::readOldestLayout);
        }
        int tenantCount = result.tenantCount();
        printer.printOutcome(
            "Restored %s from backup %s."
                .formatted(tenantCount == 1 ? "1 tenant" : tenantCount + " tenants", id),
            new Row()
                .add("id", id)
                .add("tenant_count", tenantCount)
                .add("suspended_token_count", result.suspendedTokenCount())
                .addTime("ledger_end", result.ledgerEndMillis()));
        printRemainingSteps(result);
      }
    }

    private static @Nullable Integer readOldestLayout(
        byte[] binary, int executionLevel, byte[] config) {
      try {
        StateVersions declared =
            new WasmRuntime()
                .load(binary, ExecutionLevel.values()[executionLevel], config)
                .getStateVersions();
        return declared == null ? null : declared.oldest();
      } catch (InvalidModuleException e) {
        throw new PawlException(
            ErrorCode.INVALID_MODULE,
            "the backup lacks a module's layouts, and its binary does not load: " + e.getMessage());
      }
    }

    private void printRemainingSteps(RestoreResult result) {
      Long endMillis = result.ledgerEndMillis();
      if (endMillis != null) {
        getErr()
            .printf(
                "The ledger ends at %s. Repeat any later erasures and revocations.%n",
                Instant.ofEpochMilli(endMillis));
      }
      if (result.erasedKeyCount() > 0) {
        getErr()
            .printf(
                "Keys erased since the backup: %d. Erase them again once the producers have caught up, since resent messages create them anew.%n",
                result.erasedKeyCount());
      }
      if (result.replacedOutputIdCount() > 0) {
        getErr()
            .printf(
                "Outputs with new ids, since this cluster may have used their old ones: %d.%n",
                result.replacedOutputIdCount());
      }
      if (result.hasUnmarkedPipelines()) {
        getErr()
            .println(
                "warning: below cluster version 6, a restored pipeline is not held after a loss or a refusal until it has forwarded again");
      }
      if (result.suspendedTokenCount() > 0) {
        getErr()
            .printf(
                "Suspended tokens: %d. Resume them with 'pawl token resume %s'.%n",
                result.suspendedTokenCount(), tenant == null ? "--all" : "--tenant " + tenant);
      }
    }
  }

  /** Needs no cluster, but accepts the options of one, so that all four commands can share them. */
  abstract static class TargetCommand implements Callable<Integer> {
    @Spec CommandSpec spec;
    @Mixin ClusterOptions cluster;
    @Mixin private TargetOption target;

    @Option(names = "--json", description = "Prints JSON, one object per line.")
    private boolean printsJson;

    /** Returns the exit status. */
    abstract int run(Backups backups, Printer printer);

    @Override
    public final Integer call() throws IOException {
      Printer printer = Printer.create(spec.commandLine().getOut(), printsJson);
      try (ObjectStore store = ObjectStore.open(target.location)) {
        return run(new Backups(store), printer);
      } finally {
        printer.flush();
      }
    }
  }

  @Command(
      name = "list",
      description = "Lists the complete backups, oldest first. Needs no cluster.")
  static final class ListAll extends TargetCommand {
    @Override
    int run(Backups backups, Printer printer) {
      int status = CommandLine.ExitCode.OK;
      for (String id : backups.listIds()) {
        try {
          printer.printRow(createRow(backups.describeBackup(id)));
        } catch (DamagedBackupException e) {
          spec.commandLine().getErr().println("error: BACKUP_DAMAGED: " + e.getMessage());
          status = CommandLine.ExitCode.SOFTWARE;
        }
      }
      return status;
    }
  }

  @Command(
      name = "verify",
      description = "Reads a backup, and checks every checksum. Needs no cluster.")
  static final class Verify extends TargetCommand {
    @Mixin private BackupOption backup;

    @Override
    int run(Backups backups, Printer printer) {
      String id = backups.resolveId(backup.id);
      try (Progress _ = Progress.start(spec.commandLine().getErr(), backups::describeProgress)) {
        backups.verifyBackup(id);
      }
      printer.printOutcome("Backup " + id + " is intact.", createRow(backups.describeBackup(id)));
      return CommandLine.ExitCode.OK;
    }
  }
}
