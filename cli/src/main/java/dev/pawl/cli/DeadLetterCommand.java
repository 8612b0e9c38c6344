package dev.pawl.cli;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "dead-letter",
    description = "Lists, resubmits and discards callbacks that trapped.",
    subcommands = {
      DeadLetterCommand.ListAll.class,
      DeadLetterCommand.Resubmit.class,
      DeadLetterCommand.Discard.class
    })
final class DeadLetterCommand {
  private DeadLetterCommand() {}

  @Command(name = "list", description = "Lists a stream's dead letters with input and reason.")
  static final class ListAll extends OneStreamCommand {
    @Override
    void run(PawlClient client, Printer printer) {
      client
          .getAdmin()
          .forEachDeadLetter(
              name.tenant(),
              name.stream(),
              letter -> printer.printRow(Rows.describeDeadLetter(letter)));
    }
  }

  /** Acts on each selected dead letter, also after one has failed. */
  abstract static class SomeDeadLetters extends OneStreamCommand {
    private static final Set<ErrorCode> ACCESS_ERRORS =
        Set.of(ErrorCode.UNAUTHENTICATED, ErrorCode.PERMISSION_DENIED);
    private static final Set<ErrorCode> PARTITION_ERRORS =
        Set.of(ErrorCode.UNAVAILABLE, ErrorCode.NOT_LEADER, ErrorCode.OUTCOME_UNKNOWN);

    @Parameters(index = "1..*", paramLabel = "ID", description = "From 'dead-letter list'.")
    private List<String> ids = new ArrayList<>();

    @Option(names = "--all", description = "Selects all that the stream has now, instead of ids.")
    private boolean selectsAll;

    abstract void applyTo(String id, PawlClient client, Printer printer);

    @Override
    final void run(PawlClient client, Printer printer) {
      selectIds(client);
      List<ErrorCode> errorCodes = new ArrayList<>();
      // Each further request to a partition that is down would take the whole timeout.
      Set<String> failedPartitions = new HashSet<>();
      for (String id : ids) {
        String partition = id.split("-", 2)[0];
        try {
          if (failedPartitions.contains(partition)) {
            throw new PawlException(
                ErrorCode.UNAVAILABLE, "not attempted, because partition " + partition + " failed");
          }
          applyTo(id, client, printer);
        } catch (PawlException e) {
          if (ids.size() == 1 || ACCESS_ERRORS.contains(e.getCode())) {
            throw e;
          } else if (PARTITION_ERRORS.contains(e.getCode())) {
            failedPartitions.add(partition);
          }
          errorCodes.add(e.getCode());
          getErr().println(TerminalText.escape(id + ": " + e.getCode() + ": " + e.getMessage()));
        }
      }
      if (!errorCodes.isEmpty()) {
        throw new PawlException(
            errorCodes.getFirst(),
            "%d of %d dead letters failed".formatted(errorCodes.size(), ids.size()));
      }
    }

    /** Lists all ids before any is used, because a resubmission may add a dead letter. */
    private void selectIds(PawlClient client) {
      if (selectsAll != ids.isEmpty()) {
        throw new PawlException(ErrorCode.INVALID_ARGUMENT, "give either dead letter ids or --all");
      }
      if (selectsAll) {
        client
            .getAdmin()
            .forEachDeadLetter(name.tenant(), name.stream(), letter -> ids.add(letter.getId()));
      }
    }
  }

  @Command(
      name = "resubmit",
      description =
          "Runs callbacks again on the current version. One that traps fails, and gets a new id.")
  static final class Resubmit extends SomeDeadLetters {
    @Override
    void applyTo(String id, PawlClient client, Printer printer) {
      client.getAdmin().resubmitDeadLetter(name.tenant(), name.stream(), id);
      printer.printOutcome("Resubmitted dead letter " + id + ".", new Row().add("id", id));
    }
  }

  @Command(name = "discard", description = "Deletes dead letters.")
  static final class Discard extends SomeDeadLetters {
    @Override
    void applyTo(String id, PawlClient client, Printer printer) {
      client.getAdmin().discardDeadLetter(name.tenant(), name.stream(), id);
      printer.printOutcome("Discarded dead letter " + id + ".", new Row().add("id", id));
    }
  }
}
