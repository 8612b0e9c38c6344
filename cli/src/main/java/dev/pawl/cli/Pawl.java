package dev.pawl.cli;

import static java.util.Objects.requireNonNull;

import dev.pawl.backup.repository.DamagedBackupException;
import dev.pawl.bench.BenchCommand;
import dev.pawl.cli.cluster.ClusterCommand;
import dev.pawl.cli.cluster.NodeCommand;
import dev.pawl.cli.demo.DemoCommand;
import dev.pawl.cli.options.ModuleName;
import dev.pawl.cli.options.StreamName;
import dev.pawl.cli.send.SendCommand;
import dev.pawl.cli.terminal.StandardStream;
import dev.pawl.cli.terminal.TerminalText;
import dev.pawl.connectors.ConnectorCommand;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.config.DnsCache;
import dev.pawl.verify.VerifyCommand;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import picocli.AutoComplete.GenerateCompletion;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code pawl} command. It exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "pawl",
    version = "pawl 0.4.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpWidth = 100,
    description = "A stream processor for sandboxed, durable, per-key modules.")
public final class Pawl {

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          BenchCommand.class,
          VerifyCommand.class,
          TenantCommand.class,
          TokenCommand.class,
          AuditLogCommand.class,
          ModuleCommand.class,
          StreamCommand.class,
          SendCommand.class,
          NamedSourceCommand.class,
          OutputsCommand.class,
          SubscriptionCommand.class,
          InstanceCommand.class,
          KeyCommand.class,
          DeadLetterCommand.class,
          LogsCommand.class,
          BackupCommand.class,
          ConnectorCommand.class,
          GenerateCompletion.class,
          HelpCommand.class);

  private Pawl() {}

  public static void main(String[] arguments) {
    DnsCache.shortenRetention();

    PrintWriter out = new StandardStream(FileDescriptor.out, Path.of("/dev/stdout"));
    PrintWriter err = new StandardStream(FileDescriptor.err, Path.of("/dev/stderr"));
    int exitStatus = execute(out, err, arguments);
    out.flush();
    err.flush();
    System.exit(exitStatus);
  }

  /** Runs a command in this process, and returns its exit status. */
  public static int execute(PrintWriter out, PrintWriter err, String... arguments) {
    return createCommandLine(arguments)
        .setOut(out)
        .setErr(err)
        .registerConverter(StreamName.class, StreamName::parse)
        .registerConverter(ModuleName.class, ModuleName::parse)
        .setExpandAtFiles(false)
        // Otherwise an argument such as the key -hub7 would be -h, which succeeds with no effect.
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((error, ignored) -> reportUsageError(error))
        .setExecutionExceptionHandler((error, command, parsed) -> reportFailure(error, command))
        .execute(arguments);
  }

  static CommandLine createCommandLine(String... arguments) {
    CommandLine root = new CommandLine(new Pawl());
    selectSubcommands(arguments).forEach(root::addSubcommand);
    return root;
  }

  /** Returns only the subcommand that runs, because modeling them all slows the start. */
  private static List<Class<?>> selectSubcommands(String... arguments) {
    for (Class<?> type : SUBCOMMANDS) {
      boolean describesOthers = type == HelpCommand.class || type == GenerateCompletion.class;
      if (arguments.length > 0
          && !describesOthers
          && requireNonNull(type.getAnnotation(Command.class)).name().equals(arguments[0])) {
        return List.of(type);
      }
    }
    return SUBCOMMANDS;
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    PrintWriter err = command.getErr();
    err.println("error: " + TerminalText.escape(String.valueOf(error.getMessage())));
    if (command.getSubcommands().isEmpty() || command.getCommand() instanceof Callable) {
      UnmatchedArgumentException.printSuggestions(error, err);
      if (error instanceof UnmatchedArgumentException unmatched && unmatched.isUnknownOption()) {
        err.println("Put '--' before an argument that starts with '-' and is not an option.");
      }
      err.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    } else {
      // The usage lists the subcommands; picocli's suggestions for their short names mislead.
      command.usage(err);
    }
    return ExitCode.USAGE;
  }

  private static int reportFailure(Throwable error, CommandLine command) {
    if (command.getOut().checkError() && !Files.isRegularFile(Path.of("/dev/stdout"))) {
      // The reader of a pipe, such as head, has exited. Like other tools, end silently.
      return ExitCode.SOFTWARE;
    }
    command
        .getErr()
        .println(
            "error: "
                + describeFailure(error)
                    .lines()
                    .map(TerminalText::escape)
                    .collect(Collectors.joining("\n  ")));
    return ExitCode.SOFTWARE;
  }

  private static String describeFailure(Throwable error) {
    return switch (error) {
      case PawlException e -> e.getCode() + ": " + e.getMessage();
      case NoSuchFileException e -> ErrorCode.NOT_FOUND + ": no such file: " + e.getFile();
      case FileAlreadyExistsException e ->
          ErrorCode.ALREADY_EXISTS + ": a file already exists at " + e.getFile();
      case AccessDeniedException e ->
          ErrorCode.PERMISSION_DENIED + ": cannot access " + e.getFile();
      case IllegalArgumentException e -> ErrorCode.INVALID_ARGUMENT + ": " + e.getMessage();
      case IOException e -> "IO_ERROR: " + e.getMessage();
      case DamagedBackupException e -> "BACKUP_DAMAGED: " + e.getMessage();
      case UncheckedIOException e -> describeFailure(requireNonNull(e.getCause()));
      case CompletionException e when e.getCause() != null -> describeFailure(e.getCause());
      case ExecutionException e when e.getCause() != null -> describeFailure(e.getCause());
      default ->
          ErrorCode.OUTCOME_UNKNOWN + ": the command stopped; " + ErrorCode.INTERNAL + ": " + error;
    };
  }
}
