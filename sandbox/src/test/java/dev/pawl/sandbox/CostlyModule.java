package dev.pawl.sandbox;

import static dev.pawl.sandbox.code.ValueType.I32;

import java.util.function.IntConsumer;

/** Valid modules whose cost in some pass of the compiler or the verifier grows fastest. */
public enum CostlyModule {
  /** One block of {@code size} additions. */
  STRAIGHT_LINE,
  /** Locals that are all live across as many branches in a loop. */
  LIVE_LOCALS,
  /** A loop that shifts checked pointers by one local in each iteration. */
  COPY_CHAIN,
  /** Loops within each other, each of which changes a pointer that the outer ones use. */
  NESTED_LOOPS,
  /** Branches out of nested blocks, whose distances all depend on each other's encodings. */
  NESTED_BRANCHES,
  /** A dispatch loop with as many cases as live locals. */
  DISPATCH_LOOP,
  /** Branch tables that each name every enclosing block. */
  DENSE_TABLES,
  /** Distant constant addresses, which stay checked across branches. */
  CONSTANT_ADDRESSES,
  /** Distant offsets from one pointer, which is then copied across branches. */
  DISTANT_OFFSETS,
  /** Calls with the most arguments and results. */
  WIDE_CALLS,
  /** Indirect calls with distinct types through a large table. */
  INDIRECT_CALLS;

  private static final int MAX_LOCAL_COUNT = 7000;
  private static final int ARITY = 128;
  private static final int FIRST_DISTINCT_TYPE = 2;

  /** Returns a module of about {@code moduleBytes}, with as many copies of the function as fit. */
  public byte[] createBinary(int size, int moduleBytes) {
    int localCount = Math.min(size, MAX_LOCAL_COUNT);
    WasmWriter body = new WasmWriter().writeHex("01").writeNumber(localCount + 1).writeHex("7f");
    writeCode(body, size, localCount);
    body.writeHex("0b");
    int functionCount = Math.max(1, moduleBytes / (body.size() + 8));
    int distinctTypeCount = this == INDIRECT_CALLS ? size : 0;

    WasmWriter types = new WasmWriter().writeNumber(FIRST_DISTINCT_TYPE + distinctTypeCount);
    types.writeHex("600000" + "60");
    repeat(2, _ -> types.writeNumber(ARITY).writeHex("7f".repeat(ARITY)));
    repeat(distinctTypeCount, type -> writeDistinctType(types, type));
    // Function 0 is on_message, and then come the copies, the wide function and one of each type.
    int totalCount = functionCount + 1 + distinctTypeCount;
    WasmWriter functions = new WasmWriter().writeNumber(totalCount);
    functions.writeHex("00".repeat(functionCount));
    repeat(1 + distinctTypeCount, index -> functions.writeNumber(1 + index));
    WasmWriter elements = new WasmWriter().writeHex("010041000b").writeNumber(distinctTypeCount);
    repeat(distinctTypeCount, index -> elements.writeNumber(functionCount + 1 + index));
    WasmWriter code = new WasmWriter().writeNumber(totalCount);
    repeat(functionCount, _ -> code.writeSized(body));
    code.writeHex("0300000b".repeat(1 + distinctTypeCount));
    WasmWriter exports = new WasmWriter().writeHex("02").writeName("memory").writeHex("0200");
    return new WasmWriter()
        .writeHex("0061736d01000000")
        .writeSection(1, types)
        .writeSection(3, functions)
        .writeSection(4, new WasmWriter().writeHex("017000").writeNumber(distinctTypeCount))
        .writeSection(5, new WasmWriter().writeHex("010001"))
        .writeSection(7, exports.writeName("on_message").writeHex("0000"))
        .writeSection(9, elements)
        .writeSection(10, code)
        .toByteArray();
  }

  private void writeCode(WasmWriter code, int size, int localCount) {
    Runnable defineLocals =
        () -> repeat(localCount + 1, i -> code.writeHex("4100" + "280000" + "21").writeNumber(i));
    IntConsumer useLocal =
        i -> code.writeHex("20").writeNumber(i % localCount).writeHex("4100" + "360000");
    IntConsumer changeLocal =
        i -> code.writeHex("2000" + "280000" + "21").writeNumber(i % localCount);
    switch (this) {
      case STRAIGHT_LINE -> code.writeHex("200020016a2100".repeat(size) + "41002000360000");
      case LIVE_LOCALS -> {
        defineLocals.run();
        code.writeHex("0340");
        repeat(size, i -> writeIf(code, () -> changeLocal.accept(i)));
        repeat(localCount, useLocal);
        code.writeHex("20000d00" + "0b");
      }
      case COPY_CHAIN -> {
        defineLocals.run();
        repeat(localCount, useLocal);
        code.writeHex("0340");
        repeat(
            localCount, i -> code.writeHex("20").writeNumber(i + 1).writeHex("21").writeNumber(i));
        code.writeHex("2000" + "280000" + "0d00" + "0b");
      }
      case NESTED_LOOPS -> {
        defineLocals.run();
        repeat(localCount, i -> useLocal.andThen(_ -> code.writeHex("0340")).accept(i));
        repeat(
            localCount, i -> changeLocal.andThen(_ -> code.writeHex("20000d00" + "0b")).accept(i));
      }
      case NESTED_BRANCHES -> {
        defineLocals.run();
        code.writeHex("0240".repeat(localCount));
        repeat(
            localCount,
            _ ->
                code.writeHex("2000" + "0d")
                    .writeNumber(Math.min(12, localCount - 1))
                    .writeHex("0b" + "0240" + "200020016a2100"));
        code.writeHex("200020016a2100" + "0b".repeat(localCount));
        useLocal.accept(0);
      }
      case DISPATCH_LOOP -> {
        defineLocals.run();
        code.writeHex("0340" + "0240".repeat(localCount));
        writeTable(code, localCount);
        for (int i = 0; i < localCount; i++) {
          useLocal.accept(i + 1);
          changeLocal.accept(i);
          code.writeHex("0c").writeNumber(localCount - i).writeHex("0b");
        }
        code.writeHex("0b");
      }
      case DENSE_TABLES -> {
        defineLocals.run();
        int depth = Math.min(size, 1000);
        code.writeHex("0240".repeat(depth));
        repeat(depth, _ -> writeIf(code, () -> writeTable(code, depth)));
        repeat(depth, i -> useLocal.andThen(_ -> code.writeHex("0b")).accept(i));
      }
      case CONSTANT_ADDRESSES -> {
        defineLocals.run();
        repeat(
            size,
            i ->
                writeIf(
                    code.writeConstant(I32, 512L * i).writeHex("2800002100"),
                    () -> useLocal.accept(1)));
      }
      case DISTANT_OFFSETS -> {
        defineLocals.run();
        repeat(size, i -> code.writeHex("2001" + "4100" + "3600").writeNumber(512L * i));
        repeat(
            size,
            i ->
                writeIf(
                    code.writeHex("2001" + "21").writeNumber(1 + i % localCount),
                    () -> useLocal.accept(i)));
      }
      case WIDE_CALLS -> {
        code.writeHex("2000".repeat(ARITY));
        code.writeHex(("4100" + "110100").repeat(size) + "1a".repeat(ARITY));
      }
      case INDIRECT_CALLS ->
          repeat(
              size,
              type ->
                  code.writeHex("2000" + "11")
                      .writeNumber(FIRST_DISTINCT_TYPE + type)
                      .writeHex("00" + "1a".repeat(8)));
    }
  }

  /** The type's index is spelled in base 4 by its eight results. */
  private static void writeDistinctType(WasmWriter types, int index) {
    types.writeHex("600008");
    repeat(8, digit -> types.write(0x7f - ((index >> (2 * digit)) & 3)));
  }

  private static void writeIf(WasmWriter code, Runnable writeBody) {
    code.writeHex("2000" + "0440");
    writeBody.run();
    code.writeHex("0b");
  }

  /** Its entries name the innermost {@code labelCount} labels. It ends a block of its own. */
  private static void writeTable(WasmWriter code, int labelCount) {
    code.writeHex("0240" + "2000" + "0e").writeNumber(labelCount);
    repeat(labelCount + 1, code::writeNumber);
    code.writeHex("0b");
  }

  private static void repeat(int count, IntConsumer action) {
    for (int index = 0; index < count; index++) {
      action.accept(index);
    }
  }
}
