package dev.pawl.sandbox;

import static dev.pawl.sandbox.Guests.load;
import static dev.pawl.sandbox.api.GuestExecutor.DEFAULT_FUEL_LIMIT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.interpreter.DispatchLoop;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The guest ABI, limits, isolation and determinism of callbacks. */
class ExecutionTest {
  private final GuestExecutor executor = new WasmRuntime().createExecutor();
  private final RecordingHost host = new RecordingHost();

  private Trap run(GuestModule module) {
    return executor.run(module, Callback.MESSAGE, 0, DEFAULT_FUEL_LIMIT, host);
  }

  private byte[] runForOutput(GuestModule module) {
    assertThat(run(module)).isNull();
    return host.outputs.getLast();
  }

  private String runForHexOutput(GuestModule module) {
    return HexFormat.of().formatHex(runForOutput(module));
  }

  @Test
  void forwardsEveryHostCall() throws InvalidModuleException {
    GuestModule module =
        load(
            1,
            "",
            """
            (call $input_read (i32.const 508) (i32.const 0) (call $input_size))
            (call $state_resize (i32.const 5))
            (call $state_write (i32.const 1) (i32.const 511) (i32.const 4))
            (call $state_read (i32.const 2000) (i32.const 0) (call $state_size))
            (call $emit (i32.const 2001) (i32.const 4))
            (call $log (i32.const 0) (call $key_read (i32.const 0) (i32.const 3)))
            (call $timer_set (i32.const -7) (i64.add (call $now_millis) (call $random_u64)))
            (call $timer_cancel (i32.const 9))
            (call $send (i32.const 0) (i32.const 1) (i32.const 1) (i32.const 2)
              (i32.const 0) (call $key_read (i32.const 0) (i32.const 6)))
            """);
    assertThat(runForOutput(module)).asString(UTF_8).isEqualTo("load");
    assertThat(host.state).asString(UTF_8).isEqualTo("\0load");
    long deadlineMillis = RecordingHost.NOW_MILLIS + RecordingHost.RANDOM_VALUE;
    assertThat(host.events)
        .containsExactly("log bus", "set -7 " + deadlineMillis, "cancel 9", "send b us bus-14");
  }

  @Test
  void passesTheArgumentAndSkipsAbsentCallbacks() throws InvalidModuleException {
    GuestModule module = load(1, "(export \"on_timer\" (func $timer_cancel))", "");
    assertThat(module.hasCallback(Callback.TIMER)).isTrue();
    assertThat(module.hasCallback(Callback.UPGRADE)).isFalse();
    assertThat(executor.run(module, Callback.TIMER, -3, 100, host)).isNull();
    assertThat(executor.run(module, Callback.UPGRADE, 1, 100, host)).isNull();
    assertThat(executor.getFuelUsed()).isZero();
    assertThat(host.events).containsExactly("cancel -3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (call $abort (i32.const 16) (i32.const 3))                                | abort: bad
          (call $env_abort (i32.const 36) (i32.const 0) (i32.const 7) (i32.const 1)) | abort: no at null:7
          (call $env_abort (i32.const 2) (i32.const 0) (i32.const 7) (i32.const 1))  | out of bounds memory
          (call $emit (i32.const 65535) (i32.const 2))                              | out of bounds memory
          (call $emit (i32.const -1) (i32.const 2))                                 | out of bounds memory
          (call $log (i32.const 1) (i32.const -1))                                  | out of bounds memory
          (drop (call $key_read (i32.const 65535) (i32.const 2)))                   | out of bounds memory
          (drop (i32.load offset=4294967295 (call $input_size)))                    | out of bounds memory
          (call $state_read (i32.const 0) (i32.const 0) (i32.const 1))              | host range
          (call $recurse)                                                           | call stack exhausted
          """)
  void trapsWithTheReasonAndRecovers(String body, String reason) throws InvalidModuleException {
    String fields =
        """
        (data (i32.const 16) "bad") (data (i32.const 32) "\\04\\00\\00\\00n\\00o\\00")
        (func $recurse (call $recurse))
        """;
    assertThat(run(load(1, fields, body))).hasMessageStartingWith(reason);
    assertThat(executor.getFuelUsed()).isBetween(1L, DEFAULT_FUEL_LIMIT - 1);
    assertThat(run(load(1, "", ""))).isNull();
  }

  @Test
  void limitsTheStackOfLargeFrames() throws InvalidModuleException {
    String recursion = "(func $recurse (local" + " i64".repeat(8000) + ") (call $recurse))";
    assertThat(run(load(1, recursion, "(call $recurse)"))).hasMessageContaining("frames exceed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(loop (br 0))",
        "(loop (br_table 0 0 (i32.const 5)))",
        "(loop (drop (call $now_millis)) (br 0))",
        "(loop (drop (memory.grow (i32.const 1))) (br 0))",
        "(loop (memory.fill (i32.const 0) (i32.const 1) (i32.const 16000000)) (br 0))",
        "(loop (call $state_resize (i32.const 65536)) (call $state_resize (i32.const 0)) (br 0))"
      })
  void endsEndlessLoopsAtTheFuelLimit(String body) throws InvalidModuleException {
    assertThat(run(load(250, "", body))).hasMessageStartingWith("out of fuel");
    assertThat(executor.getFuelUsed()).isEqualTo(DEFAULT_FUEL_LIMIT);
  }

  @Test
  void hasFuelToRewriteTheStateOneByteAtATime() throws InvalidModuleException {
    host.state = new byte[65_536];
    String body =
        """
        (local $i i32)
        (loop
          (call $state_read (i32.const 0) (local.get $i) (i32.const 1))
          (i32.store8 (i32.const 0) (i32.add (i32.load8_u (i32.const 0)) (i32.const 3)))
          (call $state_write (local.get $i) (i32.const 0) (i32.const 1))
          (br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1)))
                             (i32.const 65536))))
        """;
    assertThat(run(load(1, "", body))).isNull();
    assertThat(host.state).containsOnly(3);
  }

  @Test
  void chargesTheSameFuelWhateverRanBeforeAndNeedsAllOfIt() throws InvalidModuleException {
    GuestModule module =
        load(
            2,
            "(func $store (param i32) (i64.store (local.get 0) (i64.const 1)))",
            "(call $store (i32.const 509)) (call $store (i32.const 70000))");
    assertThat(run(module)).isNull();
    long fuel = executor.getFuelUsed();
    run(load(17, "", "(memory.fill (i32.const 0) (i32.const 1) (i32.const 99999))"));
    assertThat(executor.run(module, Callback.MESSAGE, 0, fuel, host)).isNull();
    assertThat(executor.getFuelUsed()).isEqualTo(fuel);
    assertThat(executor.run(module, Callback.MESSAGE, 0, fuel - 1, host)).isNotNull();
  }

  @Test
  void chargesForTouchedMemoryAndNotForTheImage() throws InvalidModuleException {
    String image = "(data (i32.const 0) \"" + "x".repeat(100_000) + "\")";
    String readOneByte = "(drop (i32.load8_u (i32.const 50000)))";
    run(load(2, "", readOneByte));
    long fuelWithoutImage = executor.getFuelUsed();
    run(load(2, image, readOneByte));
    assertThat(executor.getFuelUsed()).isEqualTo(fuelWithoutImage);
    run(load(2, image, "(call $emit (i32.const 0) (i32.const 100000))"));
    assertThat(executor.getFuelUsed()).isGreaterThan(10_000);
    assertThat(host.outputs.getLast()).containsOnly('x');
  }

  @Test
  void growsMemoryUpTo16MiBForOneCallback() throws InvalidModuleException {
    String body =
        """
        (i32.store (i32.const 0) (memory.grow (i32.const 255)))
        (i32.store (i32.const 4) (memory.grow (i32.const 1)))
        (call $emit (i32.const 0) (i32.const 8))
        """;
    GuestModule module = load(1, "", body);
    assertThat(runForHexOutput(module)).isEqualTo("01000000ffffffff");
    assertThat(runForHexOutput(module)).isEqualTo("01000000ffffffff");
  }

  @Test
  void showsNoBytesOfAnotherModule() throws InvalidModuleException {
    String poison = "(memory.fill (i32.const 0) (i32.const 255) (i32.const 196608)) unreachable";
    // The loads straddle a block and the old end of memory, and the second page is grown.
    String inspect =
        """
        (i64.store (i32.const 8) (i64.load (i32.const 1020)))
        (drop (i32.load (i32.const 65532)))
        (drop (memory.grow (i32.const 1)))
        (i64.store (i32.const 16) (i64.load (i32.const 65535)))
        (call $emit (i32.const 0) (i32.const 131072))
        """;
    run(load(3, "", poison));
    assertThat(runForOutput(load(1, "", inspect))).hasSize(131_072).containsOnly(0);
    assertThat(run(load(1, "", "(drop (i32.load8_u (i32.const 65536)))"))).isNotNull();
  }

  @Test
  void restoresMemoryGlobalsLocalsAndSegmentsForEachCallback() throws InvalidModuleException {
    String fields =
        "(global $g (mut i32) (i32.const 5)) (data $d \"z\") (data (i32.const 3) \"a\")";
    String body =
        """
        (local $l i32)
        (i32.store8 (i32.const 0) (global.get $g))
        (i32.store8 (i32.const 1) (local.get $l))
        (memory.init $d (i32.const 2) (i32.const 0) (i32.const 1))
        (call $emit (i32.const 0) (i32.const 5))
        (global.set $g (i32.const 6))
        (local.set $l (i32.const 7))
        (i32.store (i32.const 3) (i32.const -1))
        (data.drop $d)
        """;
    GuestModule module = load(1, fields, body);
    assertThat(runForHexOutput(module)).isEqualTo("05007a6100");
    assertThat(runForHexOutput(module)).isEqualTo("05007a6100");
  }

  @Test
  void startsFromTheStateThatTheStartFunctionLeft() throws InvalidModuleException {
    String fields =
        """
        (global $g (mut i32) (i32.const 0)) (data (i32.const 9000) "k") (start $start)
        (func $start
          (global.set $g (memory.grow (i32.const 1)))
          (i32.store (i32.const 66046) (i32.const 0x04030201)))
        """;
    String body =
        """
        (i32.store8 (i32.const 66050) (global.get $g))
        (i32.store8 (i32.const 66051) (i32.load8_u (i32.const 9000)))
        (call $emit (i32.const 66046) (i32.const 6))
        """;
    assertThat(runForHexOutput(load(1, fields, body))).isEqualTo("01020304016b");
  }

  @Test
  void producesCanonicalNansBeforeAndAfterJitCompilation() throws InvalidModuleException {
    String body =
        """
        (f64.store (i32.const 0) (f64.add (f64.const -nan:0x123) (f64.const nan:0x456)))
        (f64.store (i32.const 8)
          (f64.add (f64.mul (f64.const inf) (f64.const 0)) (f64.const -nan:0x1)))
        (f32.store (i32.const 16) (f32.sqrt (f32.const -1)))
        (f32.store (i32.const 20) (f32.demote_f64 (f64.const -nan:0xfffffffffffff)))
        (call $emit (i32.const 0) (i32.const 24))
        """;
    GuestModule module = load(1, "", body);
    for (int i = 0; i < 100_000; i++) {
      assertThat(runForHexOutput(module))
          .isEqualTo("000000000000f87f000000000000f87f0000c07f0000c07f");
    }
  }

  @Test
  void keepsTheDispatchLoopSmallEnoughToBeJitCompiled() throws IOException {
    int hugeMethodLimitBytes = 8000;
    try (InputStream classFile = DispatchLoop.class.getResourceAsStream("DispatchLoop.class")) {
      assertThat(ClassFile.of().parse(classFile.readAllBytes()).methods())
          .extracting(method -> method.findAttribute(Attributes.code()).orElseThrow().codeLength())
          .allMatch(length -> length < hugeMethodLimitBytes);
    }
  }
}
