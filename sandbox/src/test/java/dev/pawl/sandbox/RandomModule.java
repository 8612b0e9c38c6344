package dev.pawl.sandbox;

import static dev.pawl.sandbox.Operator.TYPES;
import static dev.pawl.sandbox.code.ValueType.I32;
import static dev.pawl.sandbox.code.ValueType.I64;

import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.HostFunction;
import dev.pawl.sandbox.code.ImportedFunction;
import dev.pawl.sandbox.code.ValueType;
import dev.pawl.sandbox.code.WasiFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Generates guests that compare one tier with another. Unlike those of {@link ProgramGenerator},
 * they trap, loop without end, expose the bits of NaNs, and call the host.
 *
 * <p>Each {@code on_timer(id)} is another case: the id selects the arguments from edge values.
 */
public final class RandomModule {
  /** Calls of these seldom trap. */
  static final List<ImportedFunction> COMMON_IMPORTS =
      List.of(
          HostFunction.EMIT,
          HostFunction.STATE_RESIZE,
          HostFunction.STATE_SIZE,
          HostFunction.STATE_READ,
          HostFunction.STATE_WRITE,
          HostFunction.SEND,
          HostFunction.LOG,
          HostFunction.RANDOM_U64,
          HostFunction.TIMER_SET,
          HostFunction.KEY_READ,
          WasiFunction.CLOCK_TIME_GET,
          WasiFunction.RANDOM_GET);

  /** Every function that a guest can import, the common ones first. */
  static final List<ImportedFunction> IMPORTS =
      Stream.of(COMMON_IMPORTS, List.of(HostFunction.values()), List.of(WasiFunction.values()))
          .<ImportedFunction>flatMap(List::stream)
          .distinct()
          .toList();

  /** Most accesses are below this address, which leaves some blocks of memory untouched. */
  static final int DATA_BYTES = 1 << 14;

  static final int FUNCTION_COUNT = 6;
  private static final int STATE_BYTES = 1100;
  private static final int EDGE_VALUES_ADDRESS = 1 << 15;
  private static final int EDGE_VALUES_PER_TYPE = 64;

  private final SplittableRandom random;
  private final int pageCount;
  private final List<FunctionType> types = new ArrayList<>();

  public RandomModule(long seed) {
    random = new SplittableRandom(seed);
    pageCount = random.nextInt(4) == 0 ? random.nextInt(2, 250) : 1;
    IMPORTS.forEach(function -> types.add(function.getType()));
    for (int index = 0; index < FUNCTION_COUNT; index++) {
      types.add(
          index > 0 && random.nextInt(3) == 0
              ? types.getLast()
              : new FunctionType(pickTypes(pickParameterCount()), pickTypes(pickResultCount())));
    }
    types.add(FunctionType.EMPTY);
    types.add(new FunctionType(List.of(I32), List.of()));
  }

  /** Function {@code i} has type {@code i}, and global {@code i} has {@code TYPES.get(i)}. */
  public byte[] createBinary() {
    WasmWriter typeSection = new WasmWriter().writeNumber(types.size());
    for (FunctionType type : types) {
      writeTypes(writeTypes(typeSection.writeHex("60"), type.parameters()), type.results());
    }
    WasmWriter imports = new WasmWriter().writeNumber(IMPORTS.size());
    for (int index = 0; index < IMPORTS.size(); index++) {
      String[] names = IMPORTS.get(index).getImportName().split("\\.", 2);
      imports.writeName(names[0]).writeName(names[1]).writeHex("00").writeNumber(index);
    }
    WasmWriter functions = new WasmWriter().writeNumber(FUNCTION_COUNT + 2);
    for (int index = IMPORTS.size(); index < types.size(); index++) {
      functions.writeNumber(index);
    }
    WasmWriter globals = new WasmWriter().writeNumber(TYPES.size());
    for (ValueType type : TYPES) {
      globals.write(encodeType(type));
      globals.writeHex("01").writeConstant(type, EdgeValues.pick(type, random)).writeHex("0b");
    }
    WasmWriter exports = new WasmWriter().writeHex("03").writeName("memory").writeHex("0200");
    exports.writeName("on_message").writeHex("00").writeNumber(types.size() - 2);
    exports.writeName("on_timer").writeHex("00").writeNumber(types.size() - 1);
    WasmWriter elements = new WasmWriter().writeHex("010041000b").writeNumber(types.size() - 2);
    for (int index = 0; index < types.size() - 2; index++) {
      elements.writeNumber(index);
    }
    WasmWriter code = new WasmWriter().writeNumber(FUNCTION_COUNT + 2);
    for (int index = IMPORTS.size(); index < types.size() - 2; index++) {
      code.writeSized(new RandomFunction(random, types, index, pageCount << 16).createBody());
    }
    code.writeHex("02000b").writeSized(createTimerBody());

    return new WasmWriter()
        .writeHex("0061736d01000000")
        .writeSection(1, typeSection)
        .writeSection(2, imports)
        .writeSection(3, functions)
        .writeSection(4, new WasmWriter().writeHex("017000").writeNumber(types.size()))
        .writeSection(5, createMemory())
        .writeSection(6, globals)
        .writeSection(7, exports)
        .writeSection(9, elements)
        .writeSection(12, new WasmWriter().writeHex("03"))
        .writeSection(10, code)
        .writeSection(11, createData())
        .toByteArray();
  }

  static int encodeType(ValueType type) {
    return 0x7f - TYPES.indexOf(type);
  }

  /** Writes the instructions that mix the value on the stack into the i64 global. */
  static void writeAccumulation(ValueType type, WasmWriter code) {
    code.writeHex(List.of("ac", "", "bcac", "bd").get(TYPES.indexOf(type)));
    code.writeHex("2301").writeConstant(I64, 0x9E3779B97F4A7C15L).writeHex("7e" + "7c" + "2401");
  }

  /** Writes a load of the edge value that the i64 global selects, which differs between cases. */
  static void writeEdgeValueLoad(ValueType type, SplittableRandom random, WasmWriter code) {
    // (T.load offset=edge_values (((i32.wrap_i64(global) * odd) >>> 26) << 3))
    code.writeHex("2301a7").writeConstant(I32, random.nextInt() | 1).writeHex("6c411a76410374");
    code.write(0x28 + TYPES.indexOf(type));
    code.writeHex("00")
        .writeNumber(EDGE_VALUES_ADDRESS + 8L * EDGE_VALUES_PER_TYPE * TYPES.indexOf(type));
  }

  private WasmWriter createMemory() {
    return new WasmWriter().writeHex("0101").writeNumber(pageCount).writeNumber(pageCount + 2);
  }

  private int pickParameterCount() {
    return random.nextInt(random.nextInt(20) == 0 ? 30 : 9);
  }

  private int pickResultCount() {
    return random.nextBoolean() ? 1 : random.nextInt(random.nextInt(20) == 0 ? 20 : 4);
  }

  private List<ValueType> pickTypes(int count) {
    return Stream.generate(() -> TYPES.get(random.nextInt(TYPES.size()))).limit(count).toList();
  }

  private static WasmWriter writeTypes(WasmWriter section, List<ValueType> valueTypes) {
    section.writeNumber(valueTypes.size());
    valueTypes.forEach(type -> section.write(encodeType(type)));
    return section;
  }

  private WasmWriter createTimerBody() {
    WasmWriter body = new WasmWriter().writeHex("00" + "2000" + "2400");
    writeAccumulation(I32, body.writeHex("2000"));
    body.writeConstant(I32, STATE_BYTES).writeHex("1001"); // state_resize
    for (int index = IMPORTS.size(); index < IMPORTS.size() + 2; index++) {
      for (ValueType type : types.get(index).parameters()) {
        writeEdgeValueLoad(type, random, body);
      }
      body.writeHex("10").writeNumber(index);
      types.get(index).results().reversed().forEach(type -> writeAccumulation(type, body));
    }
    for (ValueType type : TYPES) {
      writeAccumulation(type, body.writeHex("23").writeNumber(TYPES.indexOf(type)));
    }
    // (state_read address 0 (state_size))
    body.writeConstant(I32, DATA_BYTES + 1024).writeHex("4100" + "1002" + "1003");
    // Only odd ids emit the memory, since that hides which blocks the callback had touched.
    body.writeHex("4100" + "2301" + "370000" + "4100");
    body.writeConstant(I32, DATA_BYTES + 1024 + STATE_BYTES)
        .writeHex("4108" + "2000410171" + "1b" + "1000");
    return body.writeHex("0b");
  }

  private WasmWriter createData() {
    WasmWriter noise = new WasmWriter();
    random.ints(DATA_BYTES / 8).forEach(value -> noise.writeLittleEndian(value, Integer.BYTES));
    WasmWriter edgeValues = new WasmWriter();
    for (ValueType type : TYPES) {
      for (int index = 0; index < EDGE_VALUES_PER_TYPE; index++) {
        edgeValues.writeLittleEndian(EdgeValues.pick(type, random), Long.BYTES);
      }
    }
    WasmWriter data = new WasmWriter().writeHex("03" + "01").writeName("a passive segment");
    data.writeHex("00").writeConstant(I32, random.nextInt(1 << random.nextInt(14))).writeHex("0b");
    data.writeSized(noise).writeHex("00").writeConstant(I32, EDGE_VALUES_ADDRESS).writeHex("0b");
    return data.writeSized(edgeValues);
  }
}
