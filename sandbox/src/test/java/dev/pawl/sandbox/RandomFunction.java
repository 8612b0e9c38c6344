package dev.pawl.sandbox;

import static dev.pawl.sandbox.Operator.TYPES;
import static dev.pawl.sandbox.RandomModule.DATA_BYTES;
import static dev.pawl.sandbox.RandomModule.IMPORTS;
import static dev.pawl.sandbox.code.ValueType.I32;

import dev.pawl.sandbox.code.FunctionType;
import dev.pawl.sandbox.code.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates the body of one function of a {@link RandomModule}. */
final class RandomFunction {
  /** Locals 0 to 2 after the parameters hold addresses, and the next one counts iterations. */
  private static final int POINTER_COUNT = 3;

  private static final Map<ValueType, List<Operator>> OPERATORS_BY_RESULT_TYPE =
      Operator.ALL.stream()
          .filter(operator -> !operator.name().matches(".*(load|store|tee).*"))
          .collect(Collectors.groupingBy(Operator::resultType));

  private static final List<Operator> ACCESSES =
      Operator.ALL.stream().filter(it -> it.name().matches(".*(load|store).*")).toList();

  private final SplittableRandom random;
  private final List<FunctionType> types;
  private final int functionIndex;
  private final FunctionType type;
  private final List<ValueType> locals;
  private final WasmWriter code = new WasmWriter();

  /** Whether each enclosing label is a loop, outermost first. */
  private final List<Boolean> labels = new ArrayList<>();

  RandomFunction(SplittableRandom random, List<FunctionType> types, int functionIndex) {
    this.random = random;
    this.types = types;
    this.functionIndex = functionIndex;
    type = types.get(functionIndex);
    locals = new ArrayList<>(type.parameters());
    locals.addAll(Collections.nCopies(POINTER_COUNT + 1, I32));
    int localsPerType = random.nextInt(12) == 0 ? 40 : random.nextInt(1, 5);
    TYPES.forEach(valueType -> locals.addAll(Collections.nCopies(localsPerType, valueType)));
  }

  WasmWriter createBody() {
    List<ValueType> declared = locals.subList(type.parameters().size(), locals.size());
    code.writeNumber(declared.size());
    declared.forEach(valueType -> code.writeHex("01").write(RandomModule.encodeType(valueType)));
    for (int count = random.nextInt(4); count > 0; count--) {
      writePointerUpdate();
    }
    writeStatements(random.nextInt(1, 12), 4);
    for (int count = random.nextInt(6); count > 0; count--) {
      int local = random.nextInt(locals.size());
      RandomModule.writeAccumulation(locals.get(local), code.writeHex("20").writeNumber(local));
    }
    type.results().forEach(result -> writeExpression(result, 2));
    return code.writeHex("0b");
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
    labels.add(kind == 2);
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
    labels.addAll(Collections.nCopies(caseCount, false));
    writeExpression(I32, 2);
    int entryCount = random.nextInt(20);
    code.writeHex(random.nextInt(4) == 0 ? "0e" : "410f71" + "0e").writeNumber(entryCount);
    for (int entry = 0; entry <= entryCount; entry++) {
      code.writeNumber(random.nextInt(isRare(30) ? labels.size() : caseCount));
    }
    for (int index = 0; index < caseCount; index++) {
      labels.removeLast();
      code.writeHex("0b");
      writeStatements(random.nextInt(2), depth / 2);
    }
  }

  /** A branch to a loop is usually taken only for the function's first few iterations. */
  private void writeBranch(int label) {
    if (labels.get(labels.size() - 1 - label) && !isRare(50)) {
      int counter = type.parameters().size() + POINTER_COUNT;
      code.writeHex("20").writeNumber(counter).writeHex("41016a22").writeNumber(counter);
      code.writeConstant(I32, random.nextInt(8)).writeHex("48");
    } else if (isRare(8) && !labels.get(labels.size() - 1 - label)) {
      code.writeHex("0c").writeNumber(label);
      return;
    } else {
      writeExpression(I32, 2);
    }
    code.writeHex("0d").writeNumber(label);
  }

  private void writeStatement() {
    ValueType valueType = pick(TYPES);
    switch (random.nextInt(16)) {
      case 0, 1, 2, 3 -> {
        writeExpression(valueType, 3);
        code.writeHex("21").writeNumber(pickLocal(valueType));
      }
      case 4, 5, 6 -> {
        Operator store = pick(ACCESSES.stream().filter(Operator::isStore).toList());
        writeAddress();
        writeExpression(store.operandTypes().getLast(), 2);
        writeAccess(store);
      }
      case 7, 8 -> {
        writeExpression(valueType, 3);
        RandomModule.writeAccumulation(valueType, code);
      }
      case 9 -> writePointerUpdate();
      case 10, 11 -> {
        if (!labels.isEmpty()) {
          writeBranch(random.nextInt(labels.size()));
        }
      }
      case 12, 13 -> writeCall();
      case 14 -> writeBulkInstruction();
      default -> {
        if (isRare(5)) {
          writeExpression(I32, 2);
          code.writeHex("0440");
          type.results().forEach(result -> writeExpression(result, 1));
          code.writeHex(isRare(10) ? "000b" : "0f0b");
        } else {
          writeExpression(valueType, 2);
          code.writeHex("24").writeNumber(TYPES.indexOf(valueType));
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
            ? random.nextInt(IMPORTS.size())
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
    code.writeHex("00")
        .writeNumber(isRare(300) ? 1L << random.nextInt(32) : random.nextInt(isRare(4) ? 700 : 40));
  }

  private void writeExpression(ValueType result, int depth) {
    switch (random.nextInt(depth == 0 ? 5 : 14)) {
      case 0 -> code.writeConstant(result, EdgeValues.pick(result, random));
      case 1 -> code.writeHex("23").writeNumber(TYPES.indexOf(result));
      case 2, 3, 4 -> code.writeHex("20").writeNumber(pickLocal(result));
      case 5, 6, 7 -> {
        writeAddress();
        writeAccess(
            pick(
                ACCESSES.stream()
                    .filter(it -> !it.isStore() && it.resultType() == result)
                    .toList()));
      }
      case 8 -> {
        writeExpression(result, depth - 1);
        code.writeHex("22").writeNumber(pickLocal(result));
      }
      default -> {
        Operator operator = pickOperator(result);
        operator.operandTypes().forEach(operand -> writeExpression(operand, depth - 1));
        if ((operator.name().contains("div_") || operator.name().contains("rem_")) && !isRare(10)) {
          code.writeConstant(result, 1).writeHex(result == I32 ? "72" : "84");
        }
        code.writeBytes(operator.code());
      }
    }
  }

  /** Avoids most of the conversions that trap, so that most callbacks reach their end. */
  private Operator pickOperator(ValueType result) {
    Operator operator = pick(OPERATORS_BY_RESULT_TYPE.get(result));
    return operator.name().contains("trunc_f") && !isRare(10) ? pickOperator(result) : operator;
  }

  private int pickPointer() {
    return type.parameters().size() + random.nextInt(random.nextInt(POINTER_COUNT) + 1);
  }

  /** Returns a local that is neither a pointer nor the counter. */
  private int pickLocal(ValueType valueType) {
    int firstReserved = type.parameters().size();
    int[] candidates =
        IntStream.range(0, locals.size())
            .filter(index -> index < firstReserved || index > firstReserved + POINTER_COUNT)
            .filter(index -> locals.get(index) == valueType)
            .toArray();
    return candidates[random.nextInt(candidates.length)];
  }

  private boolean isRare(int inverseProbability) {
    return random.nextInt(inverseProbability) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
