package dev.pawl.sandbox;

import static dev.pawl.sandbox.Instruction.FIRST_LOCAL;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.util.HashMap;
import java.util.Map;

/** Keeps each register of a translated function in a JVM local variable of type long. */
final class MethodLocals {
  /** The slot of the {@link TranslatedCall}. */
  static final int CALL = 0;

  /** The slot of an int that counts fuel as {@link Machine#horizon} does. */
  static final int HORIZON = 1;

  /** The slot of an int with the bytes of frames that nested calls may still take. */
  static final int STACK_BUDGET = 2;

  private static final int FIRST_PARAMETER = 3;

  private static final JavaMethod TO_FLOAT = JavaMethod.find(Float.class, "intBitsToFloat");
  private static final JavaMethod TO_DOUBLE = JavaMethod.find(Double.class, "longBitsToDouble");

  // These two make every NaN canonical.
  private static final JavaMethod FROM_FLOAT = JavaMethod.find(Float.class, "floatToIntBits");
  private static final JavaMethod FROM_DOUBLE = JavaMethod.find(Double.class, "doubleToLongBits");

  private final CodeBuilder code;
  private final DecodedFunction function;
  private final Map<Integer, Integer> slotsByRegister = new HashMap<>();

  /** Emits the initialization of the function's locals. */
  MethodLocals(CodeBuilder code, DecodedFunction function) {
    this.code = code;
    this.function = function;
    for (int index = 0; index < function.getParameterCount(); index++) {
      slotsByRegister.put(FIRST_LOCAL + index, code.parameterSlot(FIRST_PARAMETER + index));
    }
    function.getLiveRegisters(function.getFirstPc()).stream()
        .filter(register -> register >= FIRST_LOCAL + function.getParameterCount())
        .forEach(register -> code.lconst_0().lstore(getSlot(register)));
  }

  /** Pushes the value of {@code register} on the JVM's stack. */
  CodeBuilder emitLoad(int register, TypeKind type) {
    if (register >= FIRST_LOCAL) {
      code.lload(getSlot(register));
    } else {
      long value = FunctionHeader.getConstant(function.code, function.entry, register);
      if (type == TypeKind.INT) {
        return code.loadConstant((int) value);
      }
      code.loadConstant(value);
    }
    return emitConversion(TypeKind.LONG, type);
  }

  void emitStore(int register, TypeKind type) {
    emitConversion(type, TypeKind.LONG).lstore(getSlot(register));
  }

  void emitMove(int destination, int source) {
    emitLoad(source, TypeKind.LONG).lstore(getSlot(destination));
  }

  /** Converts the top of the stack as a store to a register and a load from it would. */
  CodeBuilder emitConversion(TypeKind sourceType, TypeKind targetType) {
    if (sourceType == targetType) {
      return code;
    }
    switch (sourceType) {
      case INT -> code.i2l();
      case FLOAT -> FROM_FLOAT.emitCall(code).i2l();
      case DOUBLE -> FROM_DOUBLE.emitCall(code);
      default -> {}
    }
    return switch (targetType) {
      case INT -> code.l2i();
      case FLOAT -> TO_FLOAT.emitCall(code.l2i());
      case DOUBLE -> TO_DOUBLE.emitCall(code);
      default -> code;
    };
  }

  void emitHorizonChange(int wordCount) {
    if (wordCount != (short) wordCount) {
      code.iload(HORIZON).loadConstant(wordCount).iadd().istore(HORIZON);
    } else if (wordCount != 0) {
      code.iinc(HORIZON, wordCount);
    }
  }

  private int getSlot(int register) {
    return slotsByRegister.computeIfAbsent(register, _ -> code.allocateLocal(TypeKind.LONG));
  }
}
