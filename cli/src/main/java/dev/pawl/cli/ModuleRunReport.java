package dev.pawl.cli;

import dev.pawl.cli.terminal.Printer;
import dev.pawl.cli.terminal.TerminalText;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints the events of {@code pawl module run}, one per line, and counts them. */
final class ModuleRunReport {
  /**
   * Why a callback ran.
   *
   * @param kind {@code line}, {@code timer} or {@code upgrade}
   * @param number the input's line number, the timer's id or the state's layout
   */
  record Cause(String key, long timeMillis, String kind, long number) {}

  private final Printer printer;
  private long callbackCount;
  private long outputCount;
  private long sendCount;
  private long trapCount;
  private long totalFuel;
  private long maxFuel;

  /** That of the callback which used {@link #maxFuel}. */
  private long fuelLimit = GuestExecutor.DEFAULT_FUEL_LIMIT;

  ModuleRunReport(Printer printer) {
    this.printer = printer;
  }

  void addLog(Cause cause, Slice line) {
    String text = line.decodeText();
    printEvent("log", cause, text, "text", text);
  }

  void addResult(Cause cause, DetachedInstance.Result result) {
    callbackCount++;
    totalFuel += result.fuelUsed();
    if (result.fuelUsed() >= maxFuel) {
      maxFuel = result.fuelUsed();
      fuelLimit = result.fuelLimit();
    }
    for (byte[] payload : result.outputs()) {
      outputCount++;
      printEvent("output", cause, TerminalText.formatBytes(payload), "payload", payload);
    }
    if (result.trap() != null) {
      trapCount++;
      printEvent("trap", cause, result.trap(), "reason", result.trap());
    }
  }

  void addSkippedMessage(Cause cause) {
    String reason = "on_upgrade trapped, so a cluster would run the earlier binary";
    printEvent("skip", cause, reason, "reason", reason);
  }

  void addSend(Cause cause, String stream, DetachedInstance.Send send) {
    sendCount++;
    printEvent(
        "send",
        cause,
        "to %s of %s: %s".formatted(send.key(), stream, TerminalText.formatBytes(send.payload())),
        row ->
            row.add("destination_stream", stream)
                .add("destination_key", send.key())
                .add("payload", send.payload()));
  }

  void printInstance(String key, DetachedInstance instance) {
    byte[] state = instance.getState();
    List<Timer> timers = instance.getTimers();
    String timersText =
        timers.stream()
            .map(
                timer ->
                    "; timer " + timer.id() + " at " + Instant.ofEpochMilli(timer.deadlineMillis()))
            .collect(Collectors.joining());
    String stateText = state.length == 0 ? "(empty)" : TerminalText.formatBytes(state);
    printer.printOutcome(
        "state  " + key + ": " + stateText + timersText,
        new Row()
            .add("type", "state")
            .add("key", key)
            .add("state", state)
            .add("timers", Rows.describeTimers(timers)));
  }

  void printSummary() {
    printer.printOutcome(
        "callbacks: %d, outputs: %d, traps: %d, fuel: %d (at most %d per callback, limit %d)"
            .formatted(callbackCount, outputCount, trapCount, totalFuel, maxFuel, fuelLimit),
        new Row()
            .add("type", "summary")
            .add("callback_count", callbackCount)
            .add("output_count", outputCount)
            .add("send_count", sendCount)
            .add("trap_count", trapCount)
            .add("total_fuel", totalFuel)
            .add("max_fuel", maxFuel));
  }

  long getTrapCount() {
    return trapCount;
  }

  private void printEvent(String type, Cause cause, String text, String field, Object value) {
    printEvent(type, cause, text, row -> row.add(field, value));
  }

  private void printEvent(String type, Cause cause, String text, Function<Row, Row> addFields) {
    printer.printOutcome(
        "%-6s %s (%s %d): %s".formatted(type, cause.key(), cause.kind(), cause.number(), text),
        addFields.apply(
            new Row()
                .add("type", type)
                .add("key", cause.key())
                .add(cause.kind(), cause.number())
                .addTime("time", cause.timeMillis())));
  }
}
