package dev.pawl.sandbox;

import dev.pawl.sandbox.code.ValueType;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * An expression in which each operator consumes the result of the one before it.
 *
 * @param producer the operand at {@code producerIndex}, or null if every operand is a leaf
 */
record Chain(Operator operator, Chain producer, int producerIndex) {
  /** The instructions that the compiler fuses depend on where the other operands are. */
  enum LeafKind {
    LOCAL,
    CONSTANT,
    /** The result of an instruction, in a temporary register. */
    TEMPORARY,
    /** One of the above, for each leaf. */
    MIXED
  }

  /** Passes every well-typed chain whose Nth operator is one of {@code choices.get(N)}. */
  static void enumerate(List<List<Operator>> choices, Consumer<Chain> consumer) {
    if (choices.size() == 1) {
      choices.getFirst().forEach(operator -> consumer.accept(new Chain(operator, null, -1)));
      return;
    }
    enumerate(
        choices.subList(0, choices.size() - 1),
        producer -> {
          for (Operator operator : choices.getLast()) {
            for (int index = 0; index < operator.operandTypes().size(); index++) {
              if (operator.operandTypes().get(index) == producer.operator.resultType()) {
                consumer.accept(new Chain(operator, producer, index));
              }
            }
          }
        });
  }

  /** Writes the instructions to {@code code}, and to {@code reference} with canonical NaNs. */
  void write(LeafKind leafKind, SplittableRandom random, WasmWriter code, WasmWriter reference) {
    for (int index = 0; index < operator.operandTypes().size(); index++) {
      if (index == producerIndex) {
        producer.write(leafKind, random, code, reference);
      } else {
        WasmWriter leaf = createLeaf(operator.operandTypes().get(index), leafKind, random);
        code.writeAll(leaf);
        reference.writeAll(leaf);
      }
    }
    code.writeBytes(operator.code());
    reference.writeBytes(operator.code());
    if (operator.hasNondeterministicNan()) {
      ChainModule.writeCanonicalization(operator.resultType(), reference);
    }
  }

  private static WasmWriter createLeaf(ValueType type, LeafKind kind, SplittableRandom random) {
    WasmWriter leaf = new WasmWriter();
    int local = ChainModule.getLocalIndex(type, random.nextInt(ChainModule.LOCALS_PER_TYPE));
    return switch (kind) {
      case LOCAL -> leaf.writeHex("20").writeNumber(local);
      case CONSTANT -> leaf.writeConstant(type, EdgeValues.pick(type, random));
      // (select (local.get N) (local.get N) (local.get 0))
      case TEMPORARY -> leaf.writeHex("20").writeNumber(local).writeAll(leaf).writeHex("20001b");
      case MIXED ->
          createLeaf(type, LeafKind.values()[random.nextInt(LeafKind.MIXED.ordinal())], random);
    };
  }

  @Override
  public String toString() {
    return producer == null
        ? operator.name()
        : "%s as operand %d of %s".formatted(producer, producerIndex, operator.name());
  }
}
