package dev.pawl.sandbox;

import static dev.pawl.sandbox.Operator.TYPES;
import static dev.pawl.sandbox.RandomModule.DATA_BYTES;
import static dev.pawl.sandbox.RandomModule.IMPORTS;
import static dev.pawl.sandbox.code.ValueType.I32;
import static dev.pawl.sandbox.code.ValueType.I64;

import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the body of one function of a {@link RandomModule}. */
final class RandomFunction {
  /** Locals 0 to 2 after the parameters hold addresses, and the next one counts iterations. */
  private static final int POINTER_COUNT = 3;

  private static final Map<ValueType, List<Operator>> OPERATORS_BY_RESULT_TYPE =
      Operator.ALL.stream()
          .filter(operator -> !operator.name().matches(".*(load|store|tee).*"))
          .collect(Collectors.groupingBy(Operator::resultType));

  private static final Map<String, Operator> OPERATORS_BY_NAME =
      Operator.ALL.stream().collect(Collectors.toMap(Operator::name, operator -> operator));

  private static final Map<ValueType, List<Operator>> LOADS_BY_TYPE =
      Operator.ALL.stream()
          .filter(operator -> operator.name().contains("load"))
          .collect(Collectors.groupingBy(Operator::resultType));

  private static final List<Operator> STORES =
      Operator.ALL.stream().filter(Operator::isStore).toList();

  /** Producers and their consumers that become one instruction, and would seldom meet by chance. */
  private static final Map<ValueType, List<List<Operator>>> PAIRS_BY_RESULT_TYPE =
      Stream.of(
              """
              i32.mul i32.add, i32.shl i32.add, i32.shl i32.or, i32.shr_u i32.and, i32.xor i32.mul
              i32.xor i32.sub, i32.and i32.eqz, i64.and i64.eqz, f64.lt i32.eqz, f64.le i32.eqz
              i64.mul i64.add, i64.xor i64.mul, i64.shr_u i64.xor, i64.rotl i64.xor, i64.mul i64.rotl
              f64.mul f64.add, f64.sub f64.mul"""
                  .split(", |\n", -1))
          .map(pair -> Stream.of(pair.split(" ", -1)).map(OPERATORS_BY_NAME::get).toList())
          .collect(Collectors.groupingBy(pair -> pair.getLast().resultType()));

  /** A block that encloses the current instruction. A branch to it takes {@code operandTypes}. */
  private record Label(boolean isLoop, List<ValueType> operandTypes) {
    static final Label BLOCK = new Label(false, List.of());
    static final Label LOOP = new Label(true, List.of());
  }

  private final SplittableRandom random;
  private final List<FunctionType> types;
  private final int functionIndex;
  private final int maxValidOffset;
  private final FunctionType type;
  private final List<ValueType> locals;
  private final WasmWriter code = new WasmWriter();

  /** Outermost first. */
  private final List<Label> labels = new ArrayList<>();

  /** The locals that are neither pointers nor the counter. */
  private final Map<ValueType, List<Integer>> localsByType;

  /** Bounds the nesting of statements in expressions. */
  private int remainingValueBlockCount = 6;

  RandomFunction(
      SplittableRandom random, List<FunctionType> types, int functionIndex, int memoryBytes) {
    maxValidOffset = memoryBytes - DATA_BYTES - Long.BYTES;
    this.random = random;
    this.types = types;
    this.functionIndex = functionIndex;
    type = types.get(functionIndex);
    locals = new ArrayList<>(type.parameters());
    locals.addAll(Collections.nCopies(POINTER_COUNT + 1, I32));
    int localsPerType = isRare(12) ? random.nextInt(20, 100) : random.nextInt(1, 5);
    TYPES.forEach(valueType -> locals.addAll(Collections.nCopies(localsPerType, valueType)));
    int firstReserved = type.parameters().size();
    localsByType =
        IntStream.range(0, locals.size())
            .filter(index -> index < firstReserved || index > firstReserved + POINTER_COUNT)
            .boxed()
            .collect(Collectors.groupingBy(locals::get));
  }

  WasmWriter createBody() {
    List<ValueType> declared = locals.subList(type.parameters().size(), locals.size());
    code.writeNumber(declared.size());
    declared.forEach(valueType -> code.writeHex("01").write(RandomModule.encodeType(valueType)));
    for (int count = random.nextInt(4); count > 0; count--) {
      writePointerUpdate();
    }
    for (int count = random.nextInt(10); count > 0; count--) {
      ValueType valueType = pick(TYPES);
      RandomModule.writeEdgeValueLoad(valueType, random, code);
      code.writeHex("21").writeNumber(pickLocal(valueType));
    }
    if (isRare(25)) {
      writeLongSequence();
    }
    writeStatements(random.nextInt(1, 12), 4);
    boolean observesAll = locals.size() < 30 && isRare(3);
    for (int count = observesAll ? locals.size() : random.nextInt(6); count > 0; count--) {
      int local = observesAll ? count - 1 : random.nextInt(locals.size());
      RandomModule.writeAccumulation(locals.get(local), code.writeHex("20").writeNumber(local));
    }
    type.results().forEach(result -> writeExpression(result, 2));
    return code.writeHex("0b");
  }

  /**
   * Exceeds the compiler's limits on constants in registers, on checked ranges, and on the words
   * between two fuel tests.
   */
  private void writeLongSequence() {
    boolean hasConstantAddresses = random.nextBoolean();
    for (int count = random.nextInt(isRare(8) ? 1500 : 200); count > 0; count--) {
      if (hasConstantAddresses) {
        code.writeConstant(I32, random.nextInt(60_000));
      } else {
        code.writeHex("20").writeNumber(pickPointer());
      }
      code.writeHex("2900").writeNumber(hasConstantAddresses ? 0 : random.nextInt(maxValidOffset));
      RandomModule.writeAccumulation(
          I64, code.writeConstant(I64, random.nextLong()).writeHex("85"));
    }
  }

  private void writeStatements(int count, int depth) {
    for (int index = 0; index < count; index++) {
      if (depth > 0 && random.nextInt(4) == 0) {
        writeBlock(depth - 1);
      } else {
        writeStatement();
      }
    }
  }

  private void writeBlock(int depth) {
    int kind = random.nextInt(4);
    if (kind == 0) {
      writeExpression(I32, 2);
    }
    code.writeHex(List.of("0440", "0240", "0340", "0240").get(kind));
    labels.add(kind == 2 ? Label.LOOP : Label.BLOCK);
    if (kind == 3) {
      writeSwitch(random.nextInt(1, 10), depth);
    }
    writeStatements(random.nextInt(5), depth);
    if (kind == 0 && random.nextBoolean()) {
      code.writeHex("05");
      writeStatements(random.nextInt(4), depth);
    } else if (kind == 2) {
      writeBranch(0);
    }
    labels.removeLast();
    code.writeHex("0b");
  }

  private void writeSwitch(int caseCount, int depth) {
    code.writeHex("0240".repeat(caseCount));
    labels.addAll(Collections.nCopies(caseCount, Label.BLOCK));
    writeExpression(I32, 2);
    int entryCount = random.nextInt(20);
    code.writeHex(random.nextInt(4) == 0 ? "0e" : "410f71" + "0e").writeNumber(entryCount);
    for (int entry = 0; entry <= entryCount; entry++) {
      int label = random.nextInt(isRare(30) ? labels.size() : caseCount);
      code.writeNumber(getLabel(label).operandTypes().isEmpty() ? label : 0);
    }
    for (int index = 0; index < caseCount; index++) {
      labels.removeLast();
      code.writeHex("0b");
      writeStatements(random.nextInt(2), depth / 2);
    }
  }

  /** A branch to a loop is usually taken only for the function's first few iterations. */
  private void writeBranch(int label) {
    Label target = getLabel(label);
    target.operandTypes().forEach(operand -> writeExpression(operand, 1));
    if (target.isLoop() && !isRare(50)) {
      int counter = type.parameters().size() + POINTER_COUNT;
      code.writeHex("20").writeNumber(counter).writeHex("41016a22").writeNumber(counter);
      code.writeConstant(I32, random.nextInt(8)).writeHex("48");
    } else if (isRare(8) && !target.isLoop()) {
      code.writeHex("0c").writeNumber(label);
      return;
    } else {
      writeExpression(I32, 2);
    }
    code.writeHex("0d").writeNumber(label).writeHex("1a".repeat(target.operandTypes().size()));
  }

  private Label getLabel(int label) {
    return labels.get(labels.size() - 1 - label);
  }

  /** Its statements run while operands of the enclosing expression are on the stack. */
  private void writeValueBlock(ValueType result) {
    boolean isIf = random.nextBoolean();
    if (isIf) {
      writeExpression(I32, 1);
    }
    code.writeHex(isIf ? "04" : "02").write(RandomModule.encodeType(result));
    labels.add(new Label(false, List.of(result)));
    for (String end : isIf ? List.of("05", "0b") : List.of("0b")) {
      writeStatements(random.nextInt(3), 1);
      writeExpression(result, 1);
      code.writeHex(end);
    }
    labels.removeLast();
  }

  /** Stores to the address from which it loads. */
  private void writeUpdate() {
    ValueType valueType = random.nextBoolean() ? I32 : I64;
    int pointer = pickPointer();
    long offset = pickOffset();
    code.writeHex("20").writeNumber(pointer).writeHex("20").writeNumber(pointer);
    code.writeHex(valueType == I32 ? "2800" : "2900").writeNumber(offset);
    writeExpression(valueType, random.nextInt(2));
    code.writeBytes(OPERATORS_BY_NAME.get(valueType + pick(List.of(".add", ".xor"))).code());
    code.writeHex(valueType == I32 ? "3600" : "3700").writeNumber(offset);
  }

  private void writeStatement() {
    ValueType valueType = pick(TYPES);
    switch (random.nextInt(17)) {
      case 0, 1, 2, 3 -> {
        writeExpression(valueType, random.nextInt(1, 4));
        code.writeHex("21").writeNumber(pickLocal(valueType));
      }
      case 4, 5, 6 -> {
        Operator store = pick(STORES);
        writeAddress();
        writeExpression(store.operandTypes().getLast(), 2);
        writeAccess(store);
      }
      case 7 -> {
        writeExpression(valueType, 3);
        RandomModule.writeAccumulation(valueType, code);
      }
      case 8 -> { // No further operator hides a wrong result of these.
        for (int count = random.nextInt(1, 6); count > 0; count--) {
          writeOperator(pickOperator(valueType), 0, 0);
          RandomModule.writeAccumulation(valueType, code);
        }
      }
      case 9 -> writePointerUpdate();
      case 10, 11 -> {
        if (!labels.isEmpty()) {
          writeBranch(random.nextInt(labels.size()));
        }
      }
      case 12, 13 -> writeCall();
      case 14 -> writeBulkInstruction();
      case 15 -> writeUpdate();
      default -> {
        if (isRare(5)) {
          writeExpression(I32, 2);
          code.writeHex("0440");
          labels.add(Label.BLOCK);
          type.results().forEach(result -> writeExpression(result, 1));
          labels.removeLast();
          code.writeHex(isRare(10) ? "000b" : "0f0b");
        } else {
          // Setting the i64 global would discard all results so far.
          ValueType globalType = valueType == I64 ? I32 : valueType;
          writeExpression(globalType, 2);
          code.writeHex("24").writeNumber(TYPES.indexOf(globalType));
        }
      }
    }
  }

  /** Calls an import or a later function, and rarely any function. */
  private void writeCall() {
    int endIndex = IMPORTS.size() + RandomModule.FUNCTION_COUNT;
    boolean isImport = functionIndex + 1 == endIndex || isRare(4);
    int callee =
        isImport
            ? random.nextInt(isRare(4) ? IMPORTS.size() : RandomModule.COMMON_IMPORTS.size())
            : random.nextInt(isRare(40) ? IMPORTS.size() : functionIndex + 1, endIndex);
    for (ValueType parameter : types.get(callee).parameters()) {
      writeExpression(parameter, 1);
      if (isImport && parameter == I32) {
        code.writeConstant(I32, random.nextBoolean() ? 3 : 0x21f).writeHex("71");
      }
    }
    if (isRare(3)) {
      code.writeConstant(I32, callee);
      if (isRare(8)) {
        writeExpression(I32, 1);
        code.writeConstant(I32, isRare(4) ? -1 : 1).writeHex("716a");
      }
      code.writeHex("11").writeNumber(callee).writeHex("00");
    } else {
      code.writeHex("10").writeNumber(callee);
    }
    for (ValueType result : types.get(callee).results().reversed()) {
      code.writeHex("21").writeNumber(pickLocal(result));
    }
  }

  private void writeBulkInstruction() {
    int kind = random.nextInt(12);
    if (kind == 0) { // memory.grow or memory.size
      code.writeHex(random.nextBoolean() ? "4101" + "4000" : "3f00");
      RandomModule.writeAccumulation(I32, code);
    } else if (kind == 1) { // memory.init or data.drop
      writeAddress();
      code.writeConstant(I32, random.nextInt(8)).writeConstant(I32, random.nextInt(10));
      code.writeHex(isRare(5) ? "fc080000" + "fc0900" : "fc080000");
    } else {
      writeAddress();
      writeAddress();
      if (random.nextBoolean()) {
        code.writeConstant(I32, random.nextInt(1 << random.nextInt(11)));
      } else {
        writeExpression(I32, 1);
        code.writeConstant(I32, (1 << random.nextInt(11)) - 1).writeHex("71");
      }
      code.writeHex(kind < 5 ? "fc0b00" : "fc0a0000");
    }
  }

  private void writePointerUpdate() {
    switch (random.nextInt(4)) {
      case 0 -> writeAddress();
      case 1 -> // Near the end of a block, or of the memory.
          code.writeConstant(
              I32, (isRare(20) ? 1 << 16 : 512 * random.nextInt(1, 30)) - random.nextInt(40));
      default -> {
        writeExpression(I32, 2);
        code.writeConstant(I32, isRare(100) ? -1 : DATA_BYTES - 1).writeHex("71");
      }
    }
    code.writeHex("21").writeNumber(pickPointer());
  }

  private void writeAddress() {
    int kind = random.nextInt(10);
    if (kind == 0) {
      code.writeConstant(I32, isRare(100) ? random.nextInt() : random.nextInt(DATA_BYTES));
      return;
    }
    code.writeHex("20").writeNumber(pickPointer());
    if (kind == 1) {
      code.writeConstant(I32, random.nextInt(isRare(10) ? -20 : 0, 1500)).writeHex("6a");
    } else if (kind == 2) {
      code.writeHex("20").writeNumber(pickPointer()).writeHex("6a");
    }
  }

  private void writeAccess(Operator access) {
    code.write(access.code()[0]);
    code.writeHex("00").writeNumber(pickOffset());
  }

  private long pickOffset() {
    if (isRare(300)) { // An offset near 2^32 must not wrap to a valid address.
      return isRare(3)
          ? (1L << 32) - random.nextInt(1, 600)
          : random.nextLong(2L << random.nextInt(32));
    }
    return random.nextInt(isRare(30) ? maxValidOffset : isRare(4) ? 700 : 40);
  }

  private void writeExpression(ValueType result, int depth) {
    if (result == I64 && isRare(8)) { // The compiler keeps such a value in 32 bits.
      writeOperator(OPERATORS_BY_NAME.get("i64.extend_i32_s"), 0, depth);
      return;
    }
    switch (random.nextInt(depth == 0 ? 5 : 16)) {
      case 0 -> code.writeConstant(result, pickConstant(result));
      case 1 -> code.writeHex("23").writeNumber(TYPES.indexOf(result));
      case 2 -> RandomModule.writeEdgeValueLoad(result, random, code);
      case 3, 4 -> code.writeHex("20").writeNumber(pickLocal(result));
      case 5, 6, 7 -> {
        writeAddress();
        writeAccess(pick(LOADS_BY_TYPE.get(result)));
      }
      case 8 -> {
        writeExpression(result, depth - 1);
        code.writeHex("22").writeNumber(pickLocal(result));
      }
      case 9 -> {
        if (isRare(3) && remainingValueBlockCount-- > 0) {
          writeValueBlock(result);
        } else if (PAIRS_BY_RESULT_TYPE.containsKey(result)) {
          List<Operator> pair = pick(PAIRS_BY_RESULT_TYPE.get(result));
          writeOperator(pair.getFirst(), 0, depth - 1);
          writeOperator(pair.getLast(), 1, depth / 2);
        } else {
          writeExpression(result, depth);
        }
      }
      default -> writeOperator(pickOperator(result), 0, depth - 1);
    }
  }

  /** The operands before {@code firstOperand} are already on the stack. */
  private void writeOperator(Operator operator, int firstOperand, int depth) {
    ValueType result = operator.resultType();
    boolean isDivision = operator.name().contains("div_") || operator.name().contains("rem_");
    if (isDivision && isRare(3)) {
      // Without temporaries, a value that outlives the division may be in a register that it uses.
      code.writeHex("20").writeNumber(pickLocal(result));
      long divisor = pickConstant(result);
      code.writeConstant(result, divisor == 0 ? 1 : divisor);
    } else {
      operator.operandTypes().stream().skip(firstOperand).forEach(it -> writeExpression(it, depth));
      if (isDivision && !isRare(10)) {
        code.writeConstant(result, 1).writeHex(result == I32 ? "72" : "84");
      }
    }
    code.writeBytes(operator.code());
  }

  /** Values of any magnitude select among the encodings of an immediate. */
  private long pickConstant(ValueType valueType) {
    long bits = random.nextLong() >> random.nextInt(Long.SIZE);
    return isRare(3) ? (valueType == I32 ? (int) bits : bits) : EdgeValues.pick(valueType, random);
  }

  /** Avoids most of the conversions that trap, so that most callbacks reach their end. */
  private Operator pickOperator(ValueType result) {
    Operator operator = pick(OPERATORS_BY_RESULT_TYPE.get(result));
    return operator.name().contains("trunc_f") && !isRare(10) ? pickOperator(result) : operator;
  }

  private int pickPointer() {
    return type.parameters().size() + random.nextInt(random.nextInt(POINTER_COUNT) + 1);
  }

  private int pickLocal(ValueType valueType) {
    return pick(localsByType.get(valueType));
  }

  private boolean isRare(int inverseProbability) {
    return random.nextInt(inverseProbability) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
