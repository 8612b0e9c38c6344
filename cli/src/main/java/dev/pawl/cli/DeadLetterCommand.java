package dev.pawl.cli;

import dev.pawl.cli.options.OneStreamCommand;
import dev.pawl.cli.terminal.BulkErrors;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.TerminalText;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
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
    public void run(PawlClient client, Printer printer) {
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

    @Parameters(index = "1..*", paramLabel = "ID", description = "From 'dead-letter list'.")
    private List<String> ids = new ArrayList<>();

    @Option(names = "--all", description = "Selects all that the stream has now, instead of ids.")
    private boolean selectsAll;

    abstract boolean isDiscard();

    @Override
    public final void run(PawlClient client, Printer printer) {
      selectIds(client);
      List<ErrorCode> errorCodes = new ArrayList<>();
      AtomicBoolean hasSuccess = new AtomicBoolean();
      String verb = isDiscard() ? "Discarded" : "Resubmitted";
      client
          .getAdmin()
          .removeDeadLetters(
              name.tenant(),
              name.stream(),
              ids,
              isDiscard(),
              (id, failure) -> {
                if (failure == null) {
                  hasSuccess.set(true);
                  printer.printOutcome(verb + " dead letter " + id + ".", new Row().add("id", id));
                } else if (ids.size() == 1) {
                  throw failure.toException();
                } else if (ACCESS_ERRORS.contains(failure.code())
                    && errorCodes.contains(failure.code())) {
                  // It has been printed, and is the same for every dead letter.
                  errorCodes.add(failure.code());
                } else {
                  errorCodes.add(failure.code());
                  getErr()
                      .println(
                          TerminalText.escape(
                              id + ": " + failure.code() + ": " + failure.message()));
                }
              });
      if (!errorCodes.isEmpty()) {
        throw BulkErrors.createError(
            errorCodes,
            hasSuccess.get(),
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
    boolean isDiscard() {
      return false;
    }
  }

  @Command(name = "discard", description = "Deletes dead letters.")
  static final class Discard extends SomeDeadLetters {
    @Override
    boolean isDiscard() {
      return true;
    }
  }
}
