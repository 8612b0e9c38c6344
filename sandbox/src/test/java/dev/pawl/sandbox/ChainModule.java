package dev.pawl.sandbox;

import static dev.pawl.sandbox.Operator.TYPES;
import static dev.pawl.sandbox.code.ValueType.F32;
import static dev.pawl.sandbox.code.ValueType.I32;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pawl.sandbox.Chain.LeafKind;
import dev.pawl.sandbox.code.ValueType;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Builds a guest with one function for each {@link Chain}.
 *
 * <p>{@code on_timer(id)} calls function {@code id / runCount} with a row of edge values as its
 * parameters, and emits the result's bits as an i64.
 */
final class ChainModule {
  static final int LOCALS_PER_TYPE = 3;

  private static final int PARAMETER_COUNT = 4 * LOCALS_PER_TYPE;
  private static final int ROW_BYTES = PARAMETER_COUNT * Long.BYTES;

  /** A prime, so that consecutive functions get different rows. */
  private static final int ROW_COUNT = 601;

  /** The functions are emit, on_message, on_timer, two canonicalizations, and then the chains. */
  private static final int FIRST_CHAIN_FUNCTION = 5;

  private final List<Chain> chains;
  private final int runCount;
  private final WasmWriter rows = new WasmWriter();
  private final WasmWriter bodies = new WasmWriter();
  private final WasmWriter referenceBodies = new WasmWriter();

  ChainModule(List<Chain> chains, LeafKind leafKind, int runCount, SplittableRandom random) {
    this.chains = chains;
    this.runCount = runCount;
    for (int i = 0; i < ROW_COUNT * PARAMETER_COUNT; i++) {
      rows.writeLittleEndian(EdgeValues.pick(TYPES.get(i % TYPES.size()), random), Long.BYTES);
    }
    for (Chain chain : chains) {
      WasmWriter body = new WasmWriter().writeHex("00");
      WasmWriter referenceBody = new WasmWriter().writeHex("00");
      chain.write(leafKind, random, body, referenceBody);
      // These conversions compile to nothing, so they expose all 64 bits of the result's register.
      String ending =
          switch (chain.operator().resultType()) {
            case I32 -> "ac0b";
            case F32 -> "bcac0b";
            case F64 -> "bd0b";
            default -> "0b";
          };
      bodies.writeSized(body.writeHex(ending));
      referenceBodies.writeSized(referenceBody.writeHex(ending));
    }
  }

  static int getLocalIndex(ValueType type, int ordinal) {
    return ordinal * TYPES.size() + TYPES.indexOf(type);
  }

  /** Writes a call that replaces a NaN on the stack with the one that the sandbox produces. */
  static void writeCanonicalization(ValueType type, WasmWriter code) {
    code.writeHex(type == F32 ? "1003" : "1004");
  }

  V8Oracle.Guest createGuest() {
    boolean hasStore = chains.stream().anyMatch(chain -> chain.operator().isStore());
    return new V8Oracle.Guest(
        encode(bodies), encode(referenceBodies), chains.size() * runCount, hasStore);
  }

  String describeCase(int id) {
    return chains.get(id / runCount) + ", with row " + id % ROW_COUNT;
  }

  private byte[] encode(WasmWriter chainBodies) {
    int definedCount = FIRST_CHAIN_FUNCTION - 1 + chains.size();
    WasmWriter types = new WasmWriter().writeHex("06");
    types.writeHex("60027f7f00" + "600000" + "60017f00" + "60017d017d" + "60017c017c");
    types.writeHex("60").writeNumber(PARAMETER_COUNT);
    types.writeHex("7f7e7d7c".repeat(LOCALS_PER_TYPE) + "017e");
    WasmWriter functions = new WasmWriter().writeNumber(definedCount);
    functions.writeHex("01020304" + "05".repeat(chains.size()));
    String exports =
        "03"
            + encodeName("memory")
            + "0200"
            + encodeName("on_message")
            + "0001"
            + encodeName("on_timer")
            + "0002";
    WasmWriter elements = new WasmWriter().writeHex("010041000b").writeNumber(chains.size());
    for (int i = 0; i < chains.size(); i++) {
      elements.writeNumber(FIRST_CHAIN_FUNCTION + i);
    }
    WasmWriter code = new WasmWriter().writeNumber(definedCount).writeHex("02000b");
    code.writeSized(createTimerBody());
    // (select (local.get 0) (T.const nan) (T.eq (local.get 0) (local.get 0)))
    code.writeSized(
        new WasmWriter().writeHex("00" + "2000" + "430000c07f" + "200020005b" + "1b0b"));
    code.writeSized(
        new WasmWriter().writeHex("00" + "2000" + "44000000000000f87f" + "2000200061" + "1b0b"));
    return new WasmWriter()
        .writeHex("0061736d01000000")
        .writeSection(1, types)
        .writeSection(
            2, new WasmWriter().writeHex("01" + encodeName("pawl") + encodeName("emit") + "0000"))
        .writeSection(3, functions)
        .writeSection(4, new WasmWriter().writeHex("017000").writeNumber(chains.size()))
        .writeSection(5, new WasmWriter().writeHex("010001"))
        .writeSection(7, new WasmWriter().writeHex(exports))
        .writeSection(9, elements)
        .writeSection(10, code.writeAll(chainBodies))
        .writeSection(11, new WasmWriter().writeHex("010041000b").writeSized(rows))
        .toByteArray();
  }

  private WasmWriter createTimerBody() {
    WasmWriter body = new WasmWriter().writeHex("02017f017e");
    // $row = id % ROW_COUNT * ROW_BYTES
    body.writeHex("2000").writeConstant(I32, ROW_COUNT).writeHex("70");
    body.writeConstant(I32, ROW_BYTES).writeHex("6c" + "2101");
    for (int i = 0; i < PARAMETER_COUNT; i++) { // (T.load offset=8*i (local.get $row))
      body.writeHex("2001").writeNumber(0x28 + i % TYPES.size()).writeHex("00").writeNumber(8L * i);
    }
    // $result = call_indirect(id / runCount)
    body.writeHex("2000").writeConstant(I32, runCount).writeHex("6e" + "110500" + "2102");
    // Emits $result from address 0, and then restores the bytes there.
    body.writeHex("4100" + "4100290000");
    body.writeHex("4100" + "2002" + "370000" + "4100" + "4108" + "1000");
    return body.writeHex("370000" + "0b");
  }

  private static String encodeName(String name) {
    return "%02x".formatted(name.length()) + HexFormat.of().formatHex(name.getBytes(US_ASCII));
  }
}
