package dev.pawl.sandbox;

import static dev.pawl.sandbox.code.ValueType.F32;
import static dev.pawl.sandbox.code.ValueType.F64;
import static dev.pawl.sandbox.code.ValueType.I32;
import static dev.pawl.sandbox.code.ValueType.I64;

import dev.pawl.sandbox.code.ValueType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/**
 * An instruction with typed operands and one result. A store or a branch is followed by the
 * instructions that turn its effect into a result.
 */
record Operator(String name, List<ValueType> operandTypes, ValueType resultType, byte[] code) {
  /** In this order, these types index a {@link ChainModule}'s locals. */
  static final List<ValueType> TYPES = List.of(I32, I64, F32, F64);

  /** Each line has the first opcode, the operand and result types, and consecutive names. */
  private static final String NUMERIC_INSTRUCTIONS =
      """
      45 | i32     | i32 | i32.eqz
      46 | i32 i32 | i32 | i32.eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u
      50 | i64     | i32 | i64.eqz
      51 | i64 i64 | i32 | i64.eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u
      5b | f32 f32 | i32 | f32.eq ne lt gt le ge
      61 | f64 f64 | i32 | f64.eq ne lt gt le ge
      67 | i32     | i32 | i32.clz ctz popcnt
      6a | i32 i32 | i32 | i32.add sub mul div_s div_u rem_s rem_u and or xor shl shr_s shr_u rotl rotr
      79 | i64     | i64 | i64.clz ctz popcnt
      7c | i64 i64 | i64 | i64.add sub mul div_s div_u rem_s rem_u and or xor shl shr_s shr_u rotl rotr
      8b | f32     | f32 | f32.abs neg ceil floor trunc nearest sqrt
      92 | f32 f32 | f32 | f32.add sub mul div min max copysign
      99 | f64     | f64 | f64.abs neg ceil floor trunc nearest sqrt
      a0 | f64 f64 | f64 | f64.add sub mul div min max copysign
      a7 | i64     | i32 | i32.wrap_i64
      a8 | f32     | i32 | i32.trunc_f32_s trunc_f32_u
      aa | f64     | i32 | i32.trunc_f64_s trunc_f64_u
      ac | i32     | i64 | i64.extend_i32_s extend_i32_u
      ae | f32     | i64 | i64.trunc_f32_s trunc_f32_u
      b0 | f64     | i64 | i64.trunc_f64_s trunc_f64_u
      b2 | i32     | f32 | f32.convert_i32_s convert_i32_u
      b4 | i64     | f32 | f32.convert_i64_s convert_i64_u
      b6 | f64     | f32 | f32.demote_f64
      b7 | i32     | f64 | f64.convert_i32_s convert_i32_u
      b9 | i64     | f64 | f64.convert_i64_s convert_i64_u
      bb | f32     | f64 | f64.promote_f32
      bc | f32     | i32 | i32.reinterpret_f32
      bd | f64     | i64 | i64.reinterpret_f64
      be | i32     | f32 | f32.reinterpret_i32
      bf | i64     | f64 | f64.reinterpret_i64
      c0 | i32     | i32 | i32.extend8_s extend16_s
      c2 | i64     | i64 | i64.extend8_s extend16_s extend32_s
      fc00 | f32   | i32 | i32.trunc_sat_f32_s trunc_sat_f32_u
      fc02 | f64   | i32 | i32.trunc_sat_f64_s trunc_sat_f64_u
      fc04 | f32   | i64 | i64.trunc_sat_f32_s trunc_sat_f32_u
      fc06 | f64   | i64 | i64.trunc_sat_f64_s trunc_sat_f64_u
      """;

  /** The loads and stores, from opcode 0x28. */
  private static final String MEMORY_INSTRUCTIONS =
      "i32.load i64.load f32.load f64.load i32.load8_s i32.load8_u i32.load16_s i32.load16_u"
          + " i64.load8_s i64.load8_u i64.load16_s i64.load16_u i64.load32_s i64.load32_u"
          + " i32.store i64.store f32.store f64.store i32.store8 i32.store16"
          + " i64.store8 i64.store16 i64.store32";

  /** {@code (i64.xor (i64.load (i32.const 0)) (i64.load (i32.const 8)))}. */
  private static final String READ_STORED_BYTES = "4100290000" + "4108290000" + "85";

  /** Instructions with these names copy a NaN's bits. */
  private static final List<String> BITWISE_NAMES =
      List.of("abs", "neg", "copysign", "reinterpret", "load", "select", "tee");

  static final List<Operator> ALL = createAll();

  boolean isStore() {
    return name.contains("store");
  }

  /** Returns whether the specification leaves the bits of a NaN result open. */
  boolean hasNondeterministicNan() {
    return (resultType == F32 || resultType == F64)
        && BITWISE_NAMES.stream().noneMatch(name::contains);
  }

  private static List<Operator> createAll() {
    List<Operator> operators = new ArrayList<>();
    NUMERIC_INSTRUCTIONS.lines().forEach(line -> addNumeric(line.split(" *\\| ", -1), operators));
    int opcode = 0x28;
    for (String name : MEMORY_INSTRUCTIONS.split(" ", -1)) {
      ValueType type = parseType(name.substring(0, 3));
      String access = "%02x0001".formatted(opcode++); // Unaligned, with offset=1.
      operators.add(
          name.contains("load")
              ? create(name, List.of(I32), type, access)
              : create(name, List.of(I32, type), I64, access + READ_STORED_BYTES));
    }
    for (ValueType type : TYPES) {
      operators.add(create(type + ".select", List.of(type, type, I32), type, "1b"));
      String tee = "22%02x".formatted(ChainModule.getLocalIndex(type, 0));
      operators.add(create(type + ".tee", List.of(type), type, tee));
    }
    // The results are 3 if the branch is taken, and otherwise 5.
    operators.add(create("if", List.of(I32), I32, "047f" + "4103" + "05" + "4105" + "0b"));
    return List.copyOf(operators);
  }

  private static void addNumeric(String[] columns, List<Operator> operators) {
    int opcode = Integer.parseInt(columns[0], 16);
    List<ValueType> operandTypes =
        Arrays.stream(columns[1].split(" ", -1)).map(Operator::parseType).toList();
    String prefix = columns[3].substring(0, 4);
    for (String suffix : columns[3].substring(4).split(" ", -1)) {
      operators.add(
          create(
              prefix + suffix, operandTypes, parseType(columns[2]), Integer.toHexString(opcode++)));
    }
  }

  private static Operator create(
      String name, List<ValueType> operands, ValueType result, String hex) {
    return new Operator(name, operands, result, HexFormat.of().parseHex(hex));
  }

  private static ValueType parseType(String name) {
    return ValueType.valueOf(name.toUpperCase(Locale.ROOT));
  }
}
