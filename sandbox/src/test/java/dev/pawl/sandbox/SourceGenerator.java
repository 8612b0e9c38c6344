package dev.pawl.sandbox;

import dev.pawl.sandbox.code.ValueType;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates C and Rust guests whose functions mix integers of every width and signedness.
 *
 * <p>{@code on_timer(id)} emits the result of function {@code id % FUNCTION_COUNT} for four edge
 * values. Both engines run the same binary, so undefined behavior in the source does no harm.
 */
final class SourceGenerator {
  static final int FUNCTION_COUNT = 400;
  static final int CALLBACK_COUNT = FUNCTION_COUNT * 40;

  private static final int ARGUMENT_COUNT = 251;
  private static final List<String> TYPES =
      List.of("i8", "u8", "i16", "u16", "i32", "i32", "i32", "u32", "i64", "i64", "u64");
  private static final List<String> OPERATORS = List.of("+", "-", "*", "&", "&", "|", "|", "^");

  /** The format strings of a language. */
  enum Language {
    C(
        "((%2$s)(%1$s))",
        "(%s ? %s : %s)",
        "static u64 f%d(u64 a, u64 b, u64 c, u64 d) {\n%s  return a ^ b ^ c ^ d;\n}\n",
        "for (int i = 0; i < (d & 3); i++) { %s }",
        """
        typedef signed char i8; typedef unsigned char u8; typedef short i16; typedef unsigned short u16;
        typedef int i32; typedef unsigned u32; typedef long long i64; typedef unsigned long long u64;
        __attribute__((import_module("pawl"), import_name("emit"))) void emit(const void *, int);
        %s
        static u64 (*const functions[])(u64, u64, u64, u64) = {%s};
        static const u64 arguments[] = {%s};
        __attribute__((export_name("on_message"))) void on_message(void) {}
        __attribute__((export_name("on_timer"))) void on_timer(u32 id) {
          const u64 *row = arguments + id %% (sizeof arguments / 8 - 4);
          u64 result = functions[id %% (sizeof functions / 4)](row[0], row[1], row[2], row[3]);
          emit(&result, 8);
        }
        """),
    RUST(
        "((%s) as %s)",
        "(if %s { %s } else { %s })",
        "fn f%d(mut a: u64, mut b: u64, mut c: u64, mut d: u64) -> u64 {\n%s  a ^ b ^ c ^ d\n}\n",
        "for _ in 0..(d & 3) { %s }",
        """
        #![no_std]
        #![allow(warnings, arithmetic_overflow, overflowing_literals)]
        #[panic_handler] fn handle_panic(_: &core::panic::PanicInfo) -> ! { core::arch::wasm32::unreachable() }
        #[link(wasm_import_module = "pawl")] extern "C" { fn emit(source: *const u64, length: usize); }
        %s
        static FUNCTIONS: &[fn(u64, u64, u64, u64) -> u64] = &[%s];
        static ARGUMENTS: &[u64] = &[%s];
        #[no_mangle] extern "C" fn on_message() {}
        #[no_mangle] extern "C" fn on_timer(id: usize) {
          let row = &ARGUMENTS[id %% (ARGUMENTS.len() - 4)..];
          let result = FUNCTIONS[id %% FUNCTIONS.len()](row[0], row[1], row[2], row[3]);
          unsafe { emit(&result, 8) }
        }
        """);

    private final String cast;
    private final String conditional;
    private final String function;
    private final String loop;
    private final String program;

    Language(String cast, String conditional, String function, String loop, String program) {
      this.cast = cast;
      this.conditional = conditional;
      this.function = function;
      this.loop = loop;
      this.program = program;
    }
  }

  private final Language language;
  private final SplittableRandom random;

  SourceGenerator(Language language, long seed) {
    this.language = language;
    random = new SplittableRandom(seed);
  }

  String createProgram() {
    StringBuilder functions = new StringBuilder();
    for (int index = 0; index < FUNCTION_COUNT; index++) {
      String body =
          createAssignment() + language.loop.formatted(createAssignment()) + createAssignment();
      functions.append(language.function.formatted(index, body));
    }
    return language.program.formatted(
        functions,
        IntStream.range(0, FUNCTION_COUNT)
            .mapToObj(index -> "f" + index)
            .collect(Collectors.joining(", ")),
        IntStream.range(0, ARGUMENT_COUNT + 4)
            .mapToObj(_ -> createLiteral())
            .collect(Collectors.joining(", ")));
  }

  private String createAssignment() {
    return "  %s ^= %s;\n".formatted(pickVariable(), createExpression("u64", 4));
  }

  private String createExpression(String type, int depth) {
    if (depth <= 0) {
      return cast(random.nextInt(4) == 0 ? createLiteral() : pickVariable(), type);
    }
    String operandType = random.nextInt(3) == 0 ? type : pick(TYPES);
    int bitCount = Integer.parseInt(operandType.substring(1));
    String left = createExpression(operandType, depth - 1);
    String right = createExpression(operandType, depth - random.nextInt(1, 6));
    String shift = pick(List.of("<<", ">>"));
    String expression =
        switch (random.nextInt(10)) {
          case 0, 1, 2 -> "%s %s %d".formatted(left, shift, random.nextInt(bitCount));
          case 3 -> "%s %s (%s & %d)".formatted(left, shift, right, bitCount - 1);
          case 4 -> "%s %s ((%s & 63) + 1)".formatted(left, pick(List.of("/", "%")), right);
          case 5 ->
              language.conditional.formatted(
                  left + pick(List.of(" < ", " >= ", " == ")) + right,
                  createExpression(operandType, depth - 2),
                  right);
          default -> "%s %s %s".formatted(left, pick(OPERATORS), right);
        };
    return cast(expression, type);
  }

  private String createLiteral() {
    long value =
        random.nextInt(4) == 0 ? random.nextLong() : EdgeValues.pick(ValueType.I64, random);
    return "0x" + Long.toHexString(value) + (language == Language.C ? "ull" : "u64");
  }

  private String cast(String expression, String type) {
    return language.cast.formatted(expression, type);
  }

  private String pickVariable() {
    return pick(List.of("a", "b", "c", "d"));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
