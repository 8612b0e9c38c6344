package dev.pawl.cli.send;

import dev.pawl.cli.options.InputOptions;
import dev.pawl.cli.options.OneStreamCommand;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.Progress;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SendBuffer;
import dev.pawl.client.SequencedSource;
import dev.pawl.input.FileSequence;
import dev.pawl.input.IncompleteRowException;
import dev.pawl.input.InputRow;
import dev.pawl.input.PrefetchingRowReader;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "send",
    description = {
      "Sends messages, and exits with 0 only when every one is acknowledged.",
      "Each line is {\"key\": \"...\", \"payload\": text or any JSON} or"
          + " {\"key\": \"...\", \"payload_base64\": \"...\"}. With --key-field or --key, the input"
          + " is any JSON Lines, JSON array or CSV. A file whose name ends in .gz is decompressed."
    })
@SuppressWarnings("NullAway.Init")
public final class SendCommand extends OneStreamCommand {
  /** With more in flight, a node would refuse part of one tenant's queue, to be sent again. */
  private static final long BUFFER_BYTES = 32 << 20;

  @Option(
      names = "--file",
      required = true,
      paramLabel = "FILE|-",
      description =
          "A file is checked before anything is sent; standard input is sent as it arrives."
              + " Several are sent in order, each with its own header.")
  private List<Path> files;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description =
          "Numbers messages by line under this name, so that sending the same or a grown input"
              + " again applies nothing twice. Any other input under the name is an error.")
  private @Nullable String sourceName;

  @Option(
      names = "--complete",
      description =
          "With --source or --sequence-field, sends a last CSV row that has no line break. Otherwise it is held back,"
              + " because its writer may not have finished it.")
  private boolean isComplete;

  @Option(names = "--rate", paramLabel = "N", description = "Sends at most N messages per second.")
  private double messagesPerSecond = Double.POSITIVE_INFINITY;

  @Mixin private InputOptions input = new InputOptions();

  @Option(
      names = "--sequence-field",
      paramLabel = "NAME",
      description =
          "The column, field or path of fields that numbers each key's messages. A key applies each"
              + " number once, in whatever input it comes again.")
  void setSequenceField(String name) {
    input.setSequenceField(name);
  }

  @Option(
      names = "--sequence-epoch-field",
      paramLabel = "NAME",
      description =
          "With --sequence-field, the column, field or path of fields whose number rises whenever a"
              + " key's sequence starts again, such as a boot count.")
  void setSequenceEpochField(String name) {
    input.setSequenceEpochField(name);
  }

  @Override
  public void validateArguments() {
    if (Double.isNaN(messagesPerSecond) || messagesPerSecond <= 0) {
      throw createUsageError("--rate must be positive, but is " + messagesPerSecond);
    } else if (getTimeout().compareTo(ProducerOptions.MAX_DELIVERY_TIMEOUT) > 0) {
      throw createUsageError(
          "--timeout must be at most %ds, but is %ds"
              .formatted(
                  ProducerOptions.MAX_DELIVERY_TIMEOUT.toSeconds(), getTimeout().toSeconds()));
    } else if (files.stream().filter(InputOptions::isStandardInput).count() > 1) {
      throw createUsageError("--file names standard input twice");
    } else if (sourceName != null && sourceName.isEmpty()) {
      throw createUsageError("--source must not be empty");
    } else if (input.hasEpochWithoutSequence()) {
      throw createUsageError("--sequence-epoch-field needs --sequence-field, with another field");
    } else if (sourceName != null && input.hasSequences()) {
      throw createUsageError(
          "Pass only one of --source and --sequence-field, each of which makes a repeat safe");
    }
  }

  @Override
  public void run(PawlClient client, Printer printer) throws IOException {
    int streamId = name.find(client).id();
    input.setExpectedStream(name);
    boolean isRereadable = files.stream().noneMatch(SendCommand::isPipe);
    long rowCount = 0;
    for (Path file : files) {
      rowCount += isPipe(file) ? 0 : validateFile(file);
    }
    String total = isRereadable ? " of %,d".formatted(rowCount) : "";
    FileSequence sequence = new FileSequence(files);
    SendTracker tracker = new SendTracker(messagesPerSecond, sourceName != null, sequence);
    boolean isResumable = isResumable();
    ProducerOptions options =
        ProducerOptions.DEFAULT
            .withBufferBytes(BUFFER_BYTES)
            .withDeliveryTimeout(getTimeout())
            .withQuotaRetries(true);
    Thread signalHook =
        new Thread(() -> getErr().println(tracker.describeInterruption(isResumable)));
    Runtime.getRuntime().addShutdownHook(signalHook);
    IncompleteRowException incompleteRow = null;
    try (var _ =
            Progress.start(
                getErr(),
                () ->
                    "%,d%s messages acknowledged"
                        .formatted(tracker.getAcknowledgedCount(), total));
        Producer producer = client.createProducer(options);
        RowReader reader = openForSending(sequence, isRereadable);
        PacedBuffer buffer = new PacedBuffer(producer, tracker, /* mayHoldRows= */ isRereadable)) {
      if (sourceName == null) {
        SequencedSource sequenced = producer.createSequencedSource();
        EphemeralSource ephemeral = producer.createSource(streamId);
        ephemeral.stopAtFailure();
        sendRows(
            reader,
            buffer,
            (target, row) -> {
              if (row.messageSequence() == Sources.NO_SEQUENCE) {
                target.add(ephemeral, row.toMessage(), row.lineNumber());
              } else {
                target.add(
                    sequenced,
                    streamId,
                    row.sequenceEpoch(),
                    row.messageSequence(),
                    row.toMessage(),
                    row.lineNumber());
              }
            });
      } else {
        ResumableSend send = new ResumableSend(producer, streamId, sourceName, buffer);
        try {
          send.sendAll(reader);
        } catch (PawlException e) {
          if (e.getCode() != ErrorCode.SOURCE_MISMATCH || !isRereadable || tracker.hasStarted()) {
            throw e;
          }
          resumeVerbatim(sequence, send, tracker, e);
        }
      }
    } catch (IncompleteRowException e) {
      incompleteRow = e;
    } finally {
      removeShutdownHook(signalHook);
      if (tracker.hasStarted()) {
        tracker.printSummary(printer);
      }
    }
    tracker.requireSuccess(isResumable);
    if (!tracker.hasStarted()) {
      tracker.printSummary(printer);
    }
    if (incompleteRow != null) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          incompleteRow.getMessage()
              + ", so it may be incomplete, and was held back. Every earlier row is acknowledged.\n"
              + "Run the command again once the row is finished, or with --complete if it is whole.");
    }
  }

  /**
   * Release 0.1.0 kept the spaces around CSV values. A source that it started continues so, because
   * its marks and its instances have those keys.
   */
  private void resumeVerbatim(
      FileSequence sequence, ResumableSend send, SendTracker tracker, PawlException mismatch)
      throws IOException {
    try (RowReader reader =
        sequence.openReader(file -> input.open(file, mayGrow(), /* isVerbatim= */ true))) {
      send.sendAll(reader);
    } catch (PawlException e) {
      throw tracker.hasStarted() ? e : mismatch;
    }
    getErr().println("Release 0.1.0 started this source, so its values keep their spaces.");
  }

  private boolean mayGrow() {
    return isResumable() && !isComplete;
  }

  private boolean isResumable() {
    return sourceName != null || input.hasSequences();
  }

  /** A missing file and a directory are none, so that they fail before anything is sent. */
  private static boolean isPipe(Path file) {
    return InputOptions.isStandardInput(file)
        || (Files.exists(file) && !Files.isRegularFile(file) && !Files.isDirectory(file));
  }

  private RowReader openReportingTitles(Path file) throws IOException {
    RowReader reader = input.open(file, mayGrow());
    InputOptions.reportTitles(reader, getErr());
    return reader;
  }

  private RowReader openForSending(FileSequence sequence, boolean isRereadable) throws IOException {
    RowReader reader = sequence.openReader(this::openReportingTitles);
    return isRereadable ? new PrefetchingRowReader(reader) : reader;
  }

  private static void removeShutdownHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // A signal has started the shutdown, and the hook reports it.
    }
  }

  /** Reads the whole file, so that a bad line leaves nothing half sent. Returns its row count. */
  private long validateFile(Path file) throws IOException {
    boolean needsRowCheck = sourceName != null && input.hasEnvelopes();
    OptionalLong parallelCount =
        needsRowCheck ? OptionalLong.empty() : input.tryValidateInParallel(file, mayGrow());
    if (parallelCount.isPresent()) {
      return parallelCount.getAsLong();
    }
    AtomicLong rowCount = new AtomicLong();
    try (var _ = Progress.start(getErr(), () -> "%,d rows checked".formatted(rowCount.get()));
        RowReader reader = input.open(file, mayGrow())) {
      for (InputRow row; (row = reader.readRow()) != null; ) {
        if (needsRowCheck) {
          ResumableSend.requireNoSequence(row);
        }
        rowCount.incrementAndGet();
      }
    } catch (IncompleteRowException _) {
      // The rows before it are valid, and are sent.
    } catch (PawlException e) {
      throw new PawlException(e.getCode(), file + ": " + e.getMessage() + " (nothing was sent)");
    }
    return rowCount.get();
  }

  private static void sendRows(
      RowReader reader, PacedBuffer buffer, BiConsumer<SendBuffer, InputRow> adder)
      throws IOException {
    InputRow row = reader.readRow();
    while (row != null && buffer.tryAdd(row, adder)) {
      row = reader.readRow();
    }
  }
}
