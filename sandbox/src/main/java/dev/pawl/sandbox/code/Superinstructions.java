package dev.pawl.sandbox.code;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the instructions that replace an instruction and the only consumer of its result.
 *
 * <p>They cover what compilers emit for array indexes, bit fields, counters, polynomials and hash
 * functions.
 *
 * <p>An opcode does not imply a type: AND, OR and XOR serve all four, and {@code i64.extend_i32_s}
 * and the reinterpretations compile to nothing. So each fused instruction must equal its two parts
 * for all 64 bits of every operand.
 */
public final class Superinstructions {
  public static final int NONE = -1;

  public record Parts(int producer, int consumer) {}

  /** Only the native compiler needs the inverse of {@link #selectOp}. */
  private static final class Inverse {
    static final Map<Integer, Parts> PARTS_BY_OP = new HashMap<>();

    static {
      for (int producer = 0; producer < Op.CALL; producer++) {
        for (int consumer = 0; consumer < Op.CALL; consumer++) {
          int op = selectOp(Instruction.withD(producer, Instruction.ZERO), consumer);
          PARTS_BY_OP.put(op, new Parts(producer, consumer));
        }
      }
    }
  }

  private Superinstructions() {}

  /** Returns the two opcodes that {@code op} replaces, or null. */
  public static @Nullable Parts findParts(int op) {
    return Inverse.PARTS_BY_OP.get(op);
  }

  /** Returns the opcode of {@code consumer(producer(...), d)}, or {@link #NONE}. */
  public static int selectOp(long producerWord, int consumer) {
    int producer = Instruction.getOp(producerWord);
    if (Op.getAccessBytes(producer) > 0 && Instruction.getD(producerWord) != Instruction.ZERO) {
      return NONE; // The load's index occupies d.
    }
    return switch (producer << 8 | consumer) {
      case Op.I32_MUL << 8 | Op.I32_ADD -> Op.I32_MUL_ADD;
      case Op.I32_SHL << 8 | Op.I32_ADD -> Op.I32_SHL_ADD;
      case Op.I32_SHL << 8 | Op.OR -> Op.I32_SHL_OR;
      case Op.I32_SHR_U << 8 | Op.AND -> Op.I32_SHR_U_AND;
      case Op.XOR << 8 | Op.I32_MUL -> Op.I32_XOR_MUL;
      case Op.XOR << 8 | Op.I32_SUB -> Op.I32_XOR_SUB;
      case Op.I64_MUL << 8 | Op.I64_ADD -> Op.I64_MUL_ADD;
      case Op.XOR << 8 | Op.I64_MUL -> Op.I64_XOR_MUL;
      case Op.I64_SHR_U << 8 | Op.XOR -> Op.I64_SHR_U_XOR;
      case Op.I64_ROTL << 8 | Op.XOR -> Op.I64_ROTL_XOR;
      case Op.I64_MUL << 8 | Op.I64_ROTL -> Op.I64_MUL_ROTL;
      case Op.F64_MUL << 8 | Op.F64_ADD -> Op.F64_MUL_ADD;
      case Op.F64_SUB << 8 | Op.F64_MUL -> Op.F64_SUB_MUL;
      case Op.LOAD_32_S << 8 | Op.I32_ADD -> Op.LOAD_32_ADD;
      case Op.LOAD_64 << 8 | Op.I64_ADD -> Op.LOAD_64_ADD;
      case Op.LOAD_64 << 8 | Op.XOR -> Op.LOAD_64_XOR;
      default -> NONE;
    };
  }

  /** Returns the opcode of a store of {@code producerWord}'s result to where it was loaded from. */
  public static int selectUpdateOp(long producerWord, long storeWord) {
    if (Instruction.getB(producerWord) != Instruction.getB(storeWord)
        || Instruction.getImmediate(producerWord) != Instruction.getImmediate(storeWord)
        || Instruction.getD(storeWord) != Instruction.ZERO) {
      return NONE;
    }
    return switch (Instruction.getOp(producerWord) << 8 | Instruction.getOp(storeWord)) {
      case Op.LOAD_32_ADD << 8 | Op.STORE_32 -> Op.UPDATE_32_ADD;
      case Op.LOAD_64_ADD << 8 | Op.STORE_64 -> Op.UPDATE_64_ADD;
      case Op.LOAD_64_XOR << 8 | Op.STORE_64 -> Op.UPDATE_64_XOR;
      default -> NONE;
    };
  }

  public static boolean isCommutative(int op) {
    return switch (op) {
      case Op.AND, Op.OR, Op.XOR -> true;
      case Op.I32_ADD, Op.I32_MUL, Op.I64_ADD, Op.I64_MUL, Op.F64_ADD, Op.F64_MUL -> true;
      default -> false;
    };
  }
}
