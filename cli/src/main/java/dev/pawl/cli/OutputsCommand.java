package dev.pawl.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pawl.cli.options.BatchCommand;
import dev.pawl.cli.options.OutputScopeCommand;
import dev.pawl.cli.options.StreamName;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.Progress;
import dev.pawl.cli.terminal.StandardStream;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Shard;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Subscription;
import dev.pawl.server.rendering.Row;
import dev.pawl.storage.local.OutputPipe;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "outputs", description = "Prints what modules have emitted, in order per key.")
final class OutputsCommand extends OutputScopeCommand {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final long COMMIT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  @Parameters(arity = "0..1", paramLabel = StreamName.LABEL, description = "The stream.")
  private List<String> arguments = new ArrayList<>();

  @Option(
      names = {"-f", "--follow"},
      description = "Keeps waiting for new outputs, instead of exiting after the current ones.")
  private boolean follows;

  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description =
          "Resumes this subscription, which is created if needed, and commits what is printed."
              + " Without it, all retained outputs are printed and nothing is committed.")
  private @Nullable String subscription;

  @Option(
      names = "--shard",
      paramLabel = "INDEX/COUNT",
      description = "Reads one of COUNT disjoint parts, from 0. Each key is in one part.")
  private String shard = Shard.ALL.toString();

  @Option(
      names = "--exec",
      paramLabel = "COMMAND",
      description =
          "Runs this shell command on each batch, which it reads as JSON Lines, instead of printing."
              + " A batch is committed only once the command has succeeded.")
  private @Nullable String batchCommand;

  @Option(
      names = "--commit-on-read",
      description =
          "Lets --subscription print into a pipe or socket. Outputs are committed once its reader has"
              + " them, and are lost if it then fails.")
  private boolean commitsOnRead;

  private final AtomicLong printedCount = new AtomicLong();
  private CompletableFuture<Done> lastCommit = CompletableFuture.completedFuture(new Done());
  private @Nullable Cursor processedCursor;
  private long lastCommitNanos = System.nanoTime();

  @Override
  public List<String> getArguments() {
    return arguments;
  }

  @Override
  public void run(PawlClient client, Printer printer) throws IOException {
    requireSafeDestination();
    if (subscription != null && getOut() instanceof StandardStream out) {
      out.finishLastLine();
    }
    Shard selectedShard = Shard.parse(shard);
    int streamId = findStreamId(client);
    if (subscription != null) {
      ensureSubscription(client, streamId, subscription);
    }
    ConsumerOptions options =
        ConsumerOptions.of(streamId)
            .withSubscription(subscription)
            .withShard(selectedShard)
            .withStopAtEnd(!follows);
    try (OutputConsumer consumer = client.createConsumer(options);
        var _ =
            follows || batchCommand != null
                ? null
                : Progress.startBesideRows(
                    getErr(), () -> "%,d outputs printed".formatted(printedCount.get()))) {
      while (!consumer.isAtEnd()) {
        List<Output> outputs = consumer.poll(POLL_TIMEOUT);
        if (batchCommand == null) {
          outputs.forEach(output -> printer.printRow(createRow(output)));
        } else if (!outputs.isEmpty()) {
          runBatch(new BatchCommand(batchCommand), consumer, outputs);
        }
        printedCount.addAndGet(outputs.size());
        if (follows || subscription != null) {
          printer.flush();
        }
        if (subscription != null) {
          commitIfDue(consumer);
        }
      }
      if (subscription != null) {
        if (!waitUntilDelivered()) {
          throw new IOException(
              "the last outputs are not committed, because the reader of standard output has exited"
                  + " or has read nothing for --timeout");
        }
        consumer.commit();
      }
    }
  }

  private void requireSafeDestination() throws IOException {
    boolean commitsPrinted = subscription != null && batchCommand == null;
    if (batchCommand != null && batchCommand.isBlank()) {
      throw createUsageError("--exec must not be blank, since it would discard every batch");
    } else if (commitsOnRead && !commitsPrinted) {
      throw createUsageError("--commit-on-read needs --subscription, and excludes --exec");
    } else if (commitsPrinted
        && !commitsOnRead
        && getOut() instanceof StandardStream out
        && !out.isFileOrTerminal()) {
      throw createUsageError(
          "standard output is a pipe or socket, whose reader could fail after its outputs are"
              + " committed; run the reader with --exec, redirect to a file, or accept that with"
              + " --commit-on-read");
    }
  }

  /** If the command fails, this commits the earlier batches, so that a restart repeats only one. */
  private void runBatch(BatchCommand command, OutputConsumer consumer, List<Output> outputs)
      throws IOException {
    try {
      command.run(outputs.stream().map(this::createRow).toList());
    } catch (IOException e) {
      if (subscription != null && processedCursor != null) {
        PawlClient.await(consumer.commitAsync(processedCursor));
      }
      throw e;
    }
    processedCursor = consumer.getCursor();
  }

  /** Looks first, because a token that may only read can resume but not create. */
  private void ensureSubscription(PawlClient client, int streamId, String name) {
    StreamName stream = findStreamName();
    List<Subscription> existing =
        stream == null
            ? client.getAdmin().listSubscriptions(streamId)
            : stream.find(client).subscriptions();
    if (existing.stream().noneMatch(candidate -> candidate.name().equals(name))) {
      client.getAdmin().createSubscription(streamId, name, /* replacesDefault= */ false);
      getErr()
          .printf(
              "Created subscription '%s'. Outputs are retained until it and every other"
                  + " subscription have committed them; see 'pawl subscription list'.%n",
              name);
    }
  }

  /** A power loss discards unsynced bytes, and a pipe its unread ones when its reader exits. */
  private boolean waitUntilDelivered() throws IOException {
    if (batchCommand != null || !(getOut() instanceof StandardStream out)) {
      return true;
    }
    out.syncFile();
    return OutputPipe.waitUntilEmpty(getTimeout());
  }

  private void commitIfDue(OutputConsumer consumer) throws IOException {
    if (!lastCommit.isDone() || System.nanoTime() - lastCommitNanos < COMMIT_INTERVAL_NANOS) {
      return;
    }
    try {
      PawlClient.await(lastCommit);
    } catch (PawlException e) {
      // The next commit covers one that timed out.
      if (e.getCode() != ErrorCode.UNAVAILABLE && e.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        throw e;
      }
    }
    if (waitUntilDelivered()) {
      lastCommit = consumer.commitAsync(consumer.getCursor());
    }
    lastCommitNanos = System.nanoTime();
  }

  private Row createRow(Output output) {
    Row row = new Row().add("id", output.getId()).addTime("time", output.timeMillis());
    if (arguments.isEmpty()) {
      row.add("tenant", output.tenant()).add("stream", output.stream());
    }
    return row.add("module", output.module())
        .add("key", output.key())
        .add("generation", output.generation())
        .add("payload", output.payload());
  }
}
