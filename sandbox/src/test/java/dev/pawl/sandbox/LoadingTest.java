package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the loader refuses, and the reason it gives. */
class LoadingTest {
  private static final String HEADER = "0061736d01000000";

  private static void assertRefused(byte[] wasm, String reason) {
    assertThatThrownBy(() -> new WasmRuntime().load(wasm))
        .isInstanceOf(InvalidModuleException.class)
        .hasMessageContaining(reason);
  }

  /** Encodes a count as five bytes of LEB128, in hexadecimal. */
  private static String encodeCount(int count) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int shift = 0; shift < 28; shift += 7) {
      bytes.write(count >>> shift | 0x80);
    }
    bytes.write(count >>> 28);
    return HexFormat.of().formatHex(bytes.toByteArray());
  }

  private static String prefixLength(String hex) {
    return encodeCount(hex.length() / 2) + hex;
  }

  /** Returns a guest of {@code count} functions with the same locals and code. */
  private static byte[] createModule(int count, String bodyHex) {
    String types = "010401600000";
    String functions = "03" + prefixLength(encodeCount(count) + "00".repeat(count));
    String memory = "0503010001";
    String exports = "07" + prefixLength("02066d656d6f727902000a6f6e5f6d6573736167650000");
    String code = "0a" + prefixLength(encodeCount(count) + prefixLength(bodyHex).repeat(count));
    return HexFormat.of().parseHex(HEADER + types + functions + memory + exports + code);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (import "wasi_unstable" "fd_write" (func))          | WASI other than preview 1, unknown import wasi_unstable.fd_write
          (import "wasi_snapshot_preview1" "fd_write" (func)) | expected [i32, i32, i32, i32] -> [i32]
          (import "pawl" "open" (func))                       | unknown import pawl.open
          (import "env" "memory" (memory 1))                  | unknown import env.memory
          (import "pawl" "emit" (func (param i32)))           | has type [i32] -> [], expected [i32, i32] -> []
          (import "pawl" "emit" (global i32))                 | pawl.emit must be a function
          (func (drop (v128.const i64x2 0 0)))                | unsupported feature: SIMD
          (func (param externref))                            | unsupported feature: reference types
          (table 1 funcref) (func (drop (table.size 0)))      | unsupported feature: table instructions
          (table 4000000000 funcref)                          | too complex
          (memory 257)                                        | 257 pages exceeds the limit of 256 pages (16 MiB)
          (memory 1) (data (i32.const 65536) "x")             | data segment out of bounds
          (memory (export "memory") 1)                        | function named on_message
          (memory 1) (func (export "on_message"))             | export its memory
          (memory (export "memory") 1) (func (export "on_message") (export "on_timer")) | on_timer has type [] -> []
          """)
  void refusesWithTheReason(String fields, String reason) throws InvalidModuleException {
    assertRefused(WatCompiler.compile("(module " + fields + ")"), reason);
  }

  @Test
  void namesUnsupportedProposals() {
    assertRefused(HexFormat.of().parseHex(HEADER + "050401030101"), "threads");
    assertRefused(HexFormat.of().parseHex(HEADER + "0503010401"), "memory64");
    assertRefused(createModule(1, "00fe03000b"), "threads");
    assertRefused(
        HexFormat.of().parseHex(HEADER + "0609017f00410141026a0b"),
        "extended constant expressions");
    assertRefused(HexFormat.of().parseHex(HEADER + "050401080100"), "custom page sizes");
    assertRefused(createModule(1, "00fc130b"), "wide arithmetic");
    assertRefused(createModule(1, "0012000b"), "tail calls");
    assertRefused(createModule(1, "0006400b0b"), "exception handling");
  }

  @Test
  void namesUnsupportedFeaturesOfTheTextFormat() {
    Map.of(
            "(global i32 (i32.add (i32.const 1) (i32.const 2)))", "extended constant expressions",
            "(func (return_call 0))", "tail calls",
            "(tag)", "exception handling",
            "(func try end)", "exception handling",
            "(func atomic.fence)", "threads",
            "(memory 1 1 shared)", "threads")
        .forEach(
            (field, feature) ->
                assertThatThrownBy(() -> WatCompiler.compile("(module " + field + ")"))
                    .hasMessageEndingWith("unsupported feature: " + feature));
  }

  @Test
  void refusesOtherFilesAndOversizedModules() {
    assertRefused(new byte[0], "not a WebAssembly binary");
    assertRefused(new byte[WasmRuntime.MAX_MODULE_BYTES + 1], "exceeds the limit of 6 MiB");
  }

  @Test
  void refusesModulesWhoseCostExceedsTheirSize() {
    assertRefused(createModule(1, "01" + encodeCount(-1) + "7f0b"), "locals and operands");
    assertRefused(createModule(100_000, "01" + encodeCount(8000) + "7f0b"), "too complex");
    assertRefused(createModule(1, "00" + "4100".repeat(10_000)), "locals and operands");
    assertRefused(createModule(1, "00" + "0240".repeat(1_000_000)), "nested blocks");
    assertRefused(createModule(1, "0041000e" + encodeCount(-1)), "length out of bounds");
  }

  @Test
  void runsDeepNestingAndLargeBranchTables() throws InvalidModuleException {
    String branchTable = "41000e" + encodeCount(1_000_000) + "00".repeat(1_000_001);
    byte[] wasm = createModule(1, "00" + "0240".repeat(9000) + branchTable + "0b".repeat(9001));
    WasmRuntime runtime = new WasmRuntime();
    GuestModule module = runtime.load(wasm);
    assertThat(runtime.createExecutor().run(module, Callback.MESSAGE, 0, 100, new RecordingHost()))
        .isNull();
  }

  @Test
  void reportsErrorsInText() {
    assertThatThrownBy(
            () -> WatCompiler.compile("(func " + "(block ".repeat(20_000) + ")".repeat(20_001)))
        .isInstanceOf(InvalidModuleException.class)
        .hasMessageContaining("too deeply nested");
    assertThatThrownBy(() -> WatCompiler.compile("(module\n(func (i32.bogus)))"))
        .isInstanceOf(InvalidModuleException.class)
        .hasMessageContainingAll("line 2", "i32.bogus");
  }
}
