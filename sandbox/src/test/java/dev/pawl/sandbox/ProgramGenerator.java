package dev.pawl.sandbox;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates random guests that terminate without traps and never expose a NaN's bits.
 *
 * <p>They stress what the specification's small tests do not: aliased locals that change, fused
 * instructions, high register numbers, many constants, and accesses across block boundaries.
 */
final class ProgramGenerator {
  /** Results end up in the bytes below this address. */
  private static final int MEMORY_BYTES = 68_000;

  private static final List<String> TYPES = List.of("i32", "i64", "f32", "f64");
  private static final int FUNCTION_COUNT = 6;

  private final SplittableRandom random;
  private int functionIndex;

  ProgramGenerator(long seed) {
    random = new SplittableRandom(seed);
  }

  String createModule() {
    StringBuilder text = new StringBuilder("(module ");
    text.append("(import \"pawl\" \"emit\" (func $emit (param i32 i32)))");
    text.append("(memory (export \"memory\") 2) (data (i32.const 505) \"0123456789abcdef\")");
    TYPES.forEach(type -> text.append("(global $g# (mut #) (#.const 3))".replace("#", type)));
    StringBuilder calls = new StringBuilder();
    for (functionIndex = 0; functionIndex < FUNCTION_COUNT; functionIndex++) {
      text.append(createFunction());
      calls.append(
          """
          (i64.store (i32.const %d) (call $f%d (i32.const -5) (i64.const 77) (f32.const 2) (f64.const 1.5)))
          """
              .formatted(67_000 + 8 * functionIndex, functionIndex));
    }
    String emit = "(call $emit (i32.const 0) (i32.const " + MEMORY_BYTES + "))";
    return text
        + "(func (export \"on_message\")) (func (export \"on_timer\") (param i32) "
        + calls
        + emit
        + "))";
  }

  private String createFunction() {
    StringBuilder text = new StringBuilder("(func $f" + functionIndex);
    TYPES.forEach(type -> text.append(" (param $#_0 #)".replace("#", type)));
    text.append("(result i64) (local $count i32) (local $address i32)");
    text.append("(local i32)".repeat(random.nextInt(3) * 60));
    TYPES.forEach(type -> text.append("(local $#_1 #) (local $#_2 #)".replace("#", type)));
    text.append("(loop ");
    for (int i = 0; i < 30; i++) {
      text.append(createStatement(5));
    }
    text.append("(local.set $count (i32.add (local.get $count) (i32.const 1)))");
    text.append("(br_if 0 (i32.lt_u (local.get $count) (i32.const 2))))");
    return text + createExpression("i64", 5) + ")";
  }

  private String createStatement(int depth) {
    String type = pick("i32 i64 f32 f64");
    String store = pick("i32.store i32.store8 i32.store16 i64.store i64.store i64.store32");
    return switch (random.nextInt(8)) {
      case 0 -> apply("local.set " + pickLocal(type), depth, type);
      case 1 -> "(local.set %s (local.get %s))".formatted(pickLocal(type), pickLocal(type));
      case 2 -> apply("global.set $g" + type, depth, type);
      case 3 ->
          "(if %s (then %s))".formatted(createExpression("i32", depth - 1), createStatement(1));
      case 4 -> createUpdate(pick("i32 i64"));
      default ->
          "(%s %s %s)"
              .formatted(
                  store, createAddress(depth), createExpression(store.substring(0, 3), depth - 1));
    };
  }

  /** Stores the result of an operation on a load, usually at the address of that load. */
  private String createUpdate(String type) {
    String address = "offset=" + pick("0 505 1020") + " (local.get $address)";
    return "(local.set $address (i32.and %s (i32.const 31))) (%s.store %s (%s.%s (%s.load %s) %s))"
        .formatted(
            createExpression("i32", 1),
            type,
            random.nextInt(4) == 0 ? createAddress(0) : address,
            type,
            pick("add xor"),
            type,
            address,
            createExpression(type, 0));
  }

  private String createAddress(int depth) {
    String index = "(i32.and " + createExpression("i32", depth - 2) + " (i32.const 31))";
    String base =
        switch (random.nextInt(3)) {
          case 0 -> index;
          case 1 -> "(i32.add " + index + " (i32.const 512))";
          default -> "(i32.const " + random.nextInt(32) + ")";
        };
    return "offset=" + pick("0 500 1000 65520 66040") + " " + base;
  }

  private String createExpression(String type, int depth) {
    boolean isInteger = type.startsWith("i");
    if (depth <= 0) {
      return switch (random.nextInt(6)) {
        case 0 -> "(" + type + ".const " + random.nextInt(-3, 4) + ")";
        case 1 ->
            "(%s.const %d)"
                .formatted(type, type.equals("i64") ? random.nextLong() : random.nextInt());
        case 2 -> "(global.get $g" + type + ")";
        default -> "(local.get " + pickLocal(type) + ")";
      };
    }
    String block = "(result " + type + ") ";
    return switch (random.nextInt(16)) {
      case 0, 1 -> apply("local.tee " + pickLocal(type), depth, type);
      case 2 -> apply("select", depth, type, type, "i32");
      case 3 ->
          "(if %s %s (then %s) (else %s))"
              .formatted(
                  block,
                  createExpression("i32", depth - 1),
                  createExpression(type, depth - 1),
                  createExpression(type, depth - 1));
      case 4 ->
          "(block %s (drop %s) %s %s)"
              .formatted(
                  block,
                  apply("br_if 0", depth, type, "i32"),
                  createStatement(depth - 2),
                  createExpression(type, depth - 1));
      case 5 ->
          "(block %s (%s.add (block %s %s) (%s.const 1)))"
              .formatted(block, type, block, apply("br_table 0 1 0", depth, type, "i32"), type);
      case 6 -> createChain(type);
      case 7, 8, 9 -> createConversion(type, depth);
      case 10 ->
          isInteger
              ? "(%s.%s %s)"
                  .formatted(type, pick("load load load8_s load16_u"), createAddress(depth))
              : apply(type + "." + pick("neg abs sqrt floor nearest"), depth, type);
      default -> {
        String operators =
            isInteger
                ? "add add sub mul mul and or xor xor shl shr_s shr_u rotl rotr"
                : "add add sub mul mul div min max";
        yield apply(type + "." + pick(operators), depth, type, type);
      }
    };
  }

  /** Keeps more aliases on the stack than the compiler tracks, then changes a local. */
  private String createChain(String type) {
    int length = random.nextInt(1, 20);
    return IntStream.range(0, length)
            .mapToObj(_ -> "(" + type + ".sub (local.get " + pickLocal(type) + ") ")
            .collect(Collectors.joining())
        + apply("local.tee " + pickLocal(type), 1, type)
        + ")".repeat(length);
  }

  private String createConversion(String type, int depth) {
    String integer = pick("i32 i64");
    String real = pick("f32 f64");
    if (type.startsWith("f")) {
      return apply(type + ".convert_i32_" + pick("s u"), depth, "i32");
    }
    if (type.equals("i64")) {
      return switch (random.nextInt(functionIndex == FUNCTION_COUNT - 1 ? 3 : 2)) {
        case 0 -> apply("i64.extend_i32_" + pick("s s u"), depth, "i32");
        case 1 -> apply("i64.trunc_sat_" + real + "_s", depth, real);
        default ->
            apply("call $f" + random.nextInt(functionIndex), depth, "i32", "i64", "f32", "f64");
      };
    }
    String comparison = pick("eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u");
    return switch (random.nextInt(4)) {
      case 0 -> apply("i32.wrap_i64", depth, "i64");
      case 1 -> apply(integer + ".eqz", depth, integer);
      case 2 -> apply(real + "." + pick("eq ne lt gt le ge"), depth, real, real);
      default -> apply(integer + "." + comparison, depth, integer, integer);
    };
  }

  private String apply(String instruction, int depth, String... operandTypes) {
    StringBuilder text = new StringBuilder("(" + instruction);
    for (String type : operandTypes) {
      text.append(' ').append(createExpression(type, depth - random.nextInt(1, 4)));
    }
    return text.append(')').toString();
  }

  private String pickLocal(String type) {
    return "$" + type + "_" + random.nextInt(3);
  }

  private String pick(String choices) {
    String[] words = choices.split(" ", -1);
    return words[random.nextInt(words.length)];
  }
}
