package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.code.ValueType;
import dev.pawl.sandbox.code.WasiFunction;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WasiTest {
  private static final long NOW_NANOS = RecordingHost.NOW_MILLIS * 1_000_000;

  private static final String WRITE_FUNCTION =
      """
      (func $write (param $descriptor i32) (param $address i32) (param $length i32)
        (i32.store (i32.const 1000) (local.get $address))
        (i32.store (i32.const 1004) (local.get $length))
        (drop (call $fd_write (local.get $descriptor) (i32.const 1000) (i32.const 1) (i32.const 1008))))
      """;

  private final WasmRuntime runtime = new WasmRuntime();
  private final GuestExecutor executor = runtime.createExecutor();
  private final RecordingHost host = new RecordingHost();

  /** Loads a guest that imports every function, and ends by emitting its first 64 bytes. */
  private GuestModule load(String fields, String body) throws InvalidModuleException {
    StringBuilder text = new StringBuilder("(module" + Guests.IMPORTS);
    for (WasiFunction function : WasiFunction.values()) {
      String name = function.getImportName().substring("wasi_snapshot_preview1.".length());
      text.append("(import \"wasi_snapshot_preview1\" \"%s\" (func $%s".formatted(name, name));
      function.getType().parameters().forEach(type -> text.append("(param " + type + ")"));
      function.getType().results().forEach(type -> text.append("(result " + type + ")"));
      text.append("))");
    }
    text.append("(memory (export \"memory\") 1)" + WRITE_FUNCTION + fields);
    text.append(
        "(func (export \"on_message\") " + body + " (call $emit (i32.const 0) (i32.const 64))))");
    return runtime.load(WatCompiler.compile(text.toString()));
  }

  private Trap run(GuestModule module) {
    return executor.run(module, Callback.MESSAGE, 0, GuestExecutor.DEFAULT_FUEL_LIMIT, host);
  }

  private ByteBuffer runForMemory(GuestModule module) {
    assertThat(run(module)).isNull();
    return ByteBuffer.wrap(host.outputs.getLast()).order(ByteOrder.LITTLE_ENDIAN);
  }

  @Test
  void timeAndRandomValuesAreTheRecordedOnesAndFixedDuringInitialization()
      throws InvalidModuleException {
    String calls =
        "(drop (call $clock_time_get (i32.const 1) (i64.const 0) (i32.const %d))) (drop (call $random_get (i32.const %d) (i32.const 8)))";

    ByteBuffer memory =
        runForMemory(
            load(
                "(func (export \"_initialize\") " + calls.formatted(0, 8) + ")",
                calls.formatted(16, 24)));

    // The first two are part of images, so they must never change.
    assertThat(memory.getLong(0)).isEqualTo(1_000_000_000);
    assertThat(memory.getLong(8)).isEqualTo(-4964420948893066024L);
    assertThat(memory.getLong(16)).isEqualTo(NOW_NANOS);
    assertThat(memory.getLong(24)).isEqualTo(RecordingHost.RANDOM_VALUE);
  }

  @Test
  void sleepMovesTheClockOnlyWithinItsCallback() throws InvalidModuleException {
    GuestModule module =
        load(
            "",
            """
            (i64.store (i32.const 100) (i64.const 7)) (i64.store (i32.const 124) (i64.const 900))
            (i64.store (i32.const 148) (i64.const 8)) (i64.store (i32.const 172) (i64.const 500))
            (drop (call $poll_oneoff (i32.const 100) (i32.const 0) (i32.const 2) (i32.const 32)))
            (drop (call $clock_time_get (i32.const 0) (i64.const 0) (i32.const 40)))
            """);

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      ByteBuffer memory = runForMemory(module);
      assertThat(memory.getLong(0)).isEqualTo(8);
      assertThat(memory.getInt(32)).isOne();
      assertThat(memory.getLong(40)).isEqualTo(NOW_NANOS + 500);
    }
  }

  @Test
  void writesBecomeLogLines() throws InvalidModuleException {
    runForMemory(
        load(
            "(data (i32.const 100) \"one\\ntwo\")",
            """
            (call $write (i32.const 1) (i32.const 100) (i32.const 2))
            (call $write (i32.const 2) (i32.const 100) (i32.const 1))
            (call $write (i32.const 1) (i32.const 102) (i32.const 5))
            """));

    assertThat(host.events).containsExactly("log one", "log two", "log o");
  }

  @Test
  void exitTrapsWithThePanicAmongMuchOtherText() throws InvalidModuleException {
    String repeat =
        "(local.set 0 (i32.const 1000)) (loop (call $write (i32.const 2) (i32.const 100) (i32.const 6)) (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))";
    GuestModule module =
        load(
            "(data (i32.const 100) \"other\\npanic: no fix\\n\")",
            "(local i32)"
                + repeat
                + "(call $write (i32.const 2) (i32.const 106) (i32.const 14))"
                + repeat
                + "(call $proc_exit (i32.const 2))");

    assertThat(run(module).getMessage())
        .startsWith("exit with status 2; standard error: panic: no fix\nother")
        .hasSizeLessThan(2_200);
    assertThat(run(load("", "unreachable"))).hasMessage("unreachable instruction executed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0  | (call $fd_read (i32.const 0) (i32.const 8) (i32.const 0) (i32.const 16))
          8  | (call $fd_prestat_get (i32.const 3) (i32.const 8))
          8  | (call $fd_write (i32.const 3) (i32.const 8) (i32.const 0) (i32.const 16))
          8  | (call $path_unlink_file (i32.const 3) (i32.const 8) (i32.const 1))
          8  | (call $sock_shutdown (i32.const -1) (i32.const 0))
          28 | (call $clock_res_get (i32.const 4) (i32.const 8))
          58 | (call $fd_fdstat_set_flags (i32.const 1) (i32.const 4))
          """)
  void thereAreNoFilesOrSockets(int errorNumber, String call) throws InvalidModuleException {
    assertThat(runForMemory(load("", "(i32.store (i32.const 0) " + call + ")")).getInt(0))
        .isEqualTo(errorNumber);
  }

  /** No argument may cause anything but a result or a trap. */
  @Test
  void everyFunctionSurvivesExtremeArguments() throws InvalidModuleException {
    List<Integer> values =
        List.of(0, 1, 2, 65_535, 65_536, Integer.MAX_VALUE, Integer.MIN_VALUE, -1);
    StringBuilder body =
        new StringBuilder("(call $state_read (i32.const 0) (i32.const 0) (i32.const 64))");
    for (WasiFunction function : WasiFunction.values()) {
      body.append(
          "(if (i32.eq (i32.load (i32.const 60)) (i32.const %d)) (then "
              .formatted(function.ordinal()));
      List<ValueType> parameters = function.getType().parameters();
      for (int index = 0; index < parameters.size(); index++) {
        body.append("(%s.load (i32.const %d))".formatted(parameters.get(index), 4 * index));
      }
      body.append(function.getImportName().replace("wasi_snapshot_preview1.", "call $"))
          .append(" return))");
    }
    GuestModule module = load("", body.toString());
    SplittableRandom random = new SplittableRandom(1);
    int trapCount = 0;
    for (int runIndex = 0; runIndex < 50_000; runIndex++) {
      ByteBuffer arguments = ByteBuffer.allocate(64).order(ByteOrder.LITTLE_ENDIAN);
      while (arguments.position() < 60) {
        arguments.putInt(values.get(random.nextInt(values.size())));
      }
      host.state = arguments.putInt(runIndex % WasiFunction.values().length).array();
      trapCount += run(module) == null ? 0 : 1;
    }
    assertThat(trapCount).isBetween(1_000, 25_000);
  }
}
