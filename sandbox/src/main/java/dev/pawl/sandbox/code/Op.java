package dev.pawl.sandbox.code;

/**
 * Opcodes of the register code. {@link Instruction} describes the operands.
 *
 * <p>A register holds 64 bits, and i32 and f32 values are kept sign-extended. Both integer widths
 * therefore share their comparisons, bitwise operations, loads and stores.
 */
public final class Op {
  // In these comments, ? is the operation that the opcode names.

  // a = b ? c. Flipping the lowest bit of an opcode negates the condition.
  public static final int EQ = 0;
  public static final int NE = 1;
  public static final int LT_S = 2;
  public static final int GE_S = 3;
  public static final int LT_U = 4;
  public static final int GE_U = 5;
  public static final int F64_LT = 6;
  public static final int F64_NOT_LT = 7;
  public static final int F64_LE = 8;
  public static final int F64_NOT_LE = 9;
  public static final int ANY_BIT = 10;
  public static final int NO_BIT = 11;

  // Jump by the distance if b ? c. Same order as the conditions.
  public static final int JUMP_EQ = 12;
  public static final int JUMP_NE = 13;
  public static final int JUMP_LT_S = 14;
  public static final int JUMP_GE_S = 15;
  public static final int JUMP_LT_U = 16;
  public static final int JUMP_GE_U = 17;
  public static final int JUMP_F64_LT = 18;
  public static final int JUMP_F64_NOT_LT = 19;
  public static final int JUMP_F64_LE = 20;
  public static final int JUMP_F64_NOT_LE = 21;
  public static final int JUMP_ANY_BIT = 22;
  public static final int JUMP_NO_BIT = 23;

  // Memory at (b + d mod 2^32) + immediate. Loads write a; stores read it.
  public static final int LOAD_8_S = 24;
  public static final int LOAD_8_U = 25;
  public static final int LOAD_16_S = 26;
  public static final int LOAD_16_U = 27;
  public static final int LOAD_32_S = 28;
  public static final int LOAD_32_U = 29;
  public static final int LOAD_64 = 30;
  public static final int STORE_8 = 31;
  public static final int STORE_16 = 32;
  public static final int STORE_32 = 33;
  public static final int STORE_64 = 34;

  // a = b ? c, or a = ?(b).
  public static final int MOVE = 35;
  public static final int AND = 36;
  public static final int OR = 37;
  public static final int XOR = 38;
  public static final int EXTEND_8 = 39;
  public static final int EXTEND_16 = 40;
  public static final int EXTEND_32 = 41;
  public static final int ZERO_EXTEND_32 = 42;
  public static final int I32_ADD = 43;
  public static final int I32_SUB = 44;
  public static final int I32_MUL = 45;
  public static final int I32_DIV_S = 46;
  public static final int I32_DIV_U = 47;
  public static final int I32_REM_S = 48;
  public static final int I32_REM_U = 49;
  public static final int I32_SHL = 50;
  public static final int I32_SHR_S = 51;
  public static final int I32_SHR_U = 52;
  public static final int I32_ROTL = 53;
  public static final int I64_ADD = 54;
  public static final int I64_SUB = 55;
  public static final int I64_MUL = 56;
  public static final int I64_DIV_S = 57;
  public static final int I64_DIV_U = 58;
  public static final int I64_REM_S = 59;
  public static final int I64_REM_U = 60;
  public static final int I64_SHL = 61;
  public static final int I64_SHR_S = 62;
  public static final int I64_SHR_U = 63;
  public static final int I64_ROTL = 64;
  public static final int F32_EQ = 65;
  public static final int F32_LT = 66;
  public static final int F32_LE = 67;
  public static final int F32_ADD = 68;
  public static final int F32_SUB = 69;
  public static final int F32_MUL = 70;
  public static final int F32_DIV = 71;
  public static final int F32_SQRT = 72;
  public static final int F32_FROM_I64 = 73;
  public static final int F32_FROM_F64 = 74;
  public static final int F64_EQ = 75;
  public static final int F64_ADD = 76;
  public static final int F64_SUB = 77;
  public static final int F64_MUL = 78;
  public static final int F64_DIV = 79;
  public static final int F64_MIN = 80;
  public static final int F64_MAX = 81;
  public static final int F64_SQRT = 82;
  public static final int F64_FROM_I64 = 83;
  public static final int F64_FROM_F32 = 84;
  public static final int I32_FROM_F64 = 85;
  public static final int I64_FROM_F64 = 86;
  public static final int I32_FROM_F64_SATURATED = 87;
  public static final int I64_FROM_F64_SATURATED = 88;

  // Two operations: a = (b ? c) ? d. Floating-point results are rounded after each.
  // As a second operation, AND, OR and XOR use all 64 bits of d, whatever the first one's width.
  public static final int I32_MUL_ADD = 89;
  public static final int I32_SHL_ADD = 90;
  public static final int I32_SHL_OR = 91;
  public static final int I32_SHR_U_AND = 92;
  public static final int I32_XOR_MUL = 93;
  public static final int I32_XOR_SUB = 94;
  public static final int I64_MUL_ADD = 95;
  public static final int I64_XOR_MUL = 96;
  public static final int I64_SHR_U_XOR = 97;
  public static final int I64_ROTL_XOR = 98;
  public static final int I64_MUL_ROTL = 99;
  public static final int F64_MUL_ADD = 100;
  public static final int F64_SUB_MUL = 101;

  // a = (memory at b + immediate) ? d.
  public static final int LOAD_32_ADD = 102;
  public static final int LOAD_64_ADD = 103;
  public static final int LOAD_64_XOR = 104;

  // (memory at b + immediate) ?= d.
  public static final int UPDATE_32_ADD = 105;
  public static final int UPDATE_64_ADD = 106;
  public static final int UPDATE_64_XOR = 107;

  // a = b, then c = d.
  public static final int MOVE_PAIR = 108;

  // a = b + c, or 2^32 - 1 if the unsigned sum overflows. Applies large memory offsets.
  public static final int ADD_OFFSET = 109;

  // a = b if the register whose offset is the next word is not zero, else c.
  public static final int SELECT = 110;

  // a = the next word.
  public static final int CONSTANT = 111;

  // a = globals[immediate], and globals[immediate] = b.
  public static final int GLOBAL_GET = 112;
  public static final int GLOBAL_SET = 113;

  // Jump by the distance.
  public static final int JUMP = 114;

  // c = b, then jump by the distance.
  public static final int MOVE_JUMP = 115;

  // Skip min(b, c) of the JUMP instructions that follow.
  public static final int JUMP_TABLE = 116;

  // The dispatch loop leaves all of the following to the interpreter.

  // Results go to a and up, b is the first free register, c holds the table index and d
  // is the argument count. The next word is the function index, or the type id and
  // (high half) the table. Then come the argument registers, four to a word.
  public static final int CALL = 117;
  public static final int CALL_INDIRECT = 118;

  // Return d values from b and up.
  public static final int RETURN = 119;

  // Call the HostFunction whose ordinal is d, with arguments b, c, a and result a.
  public static final int CALL_HOST = 120;

  // a = the WebAssembly instruction whose opcode is d, applied to b and c.
  public static final int RARE_NUMERIC = 121;

  // Operands as for CALL_HOST. The word after MEMORY_INIT is the passive segment's index.
  public static final int MEMORY_SIZE = 122;
  public static final int MEMORY_GROW = 123;
  public static final int MEMORY_COPY = 124;
  public static final int MEMORY_FILL = 125;
  public static final int MEMORY_INIT = 126;
  public static final int UNREACHABLE = 127;

  // a = the WasiFunction whose ordinal is d, applied to the current function's parameters.
  public static final int CALL_WASI = 128;

  private Op() {}

  public static boolean isCondition(int op) {
    return op <= NO_BIT;
  }

  /** Returns whether the instruction has the form {@code a = ?(b)}. */
  public static boolean isUnary(int op) {
    return op == MOVE
        || (op >= EXTEND_8 && op <= ZERO_EXTEND_32)
        || (op >= F32_SQRT && op <= F32_FROM_F64)
        || (op >= F64_SQRT && op <= I64_FROM_F64_SATURATED);
  }

  /** Returns whether the instruction has a jump distance. */
  public static boolean isJump(int op) {
    return (op >= JUMP_EQ && op <= JUMP_NO_BIT) || op == JUMP || op == MOVE_JUMP;
  }

  /** Returns whether a memory access adds register {@code d} to its address. */
  public static boolean isIndexed(int op) {
    return op <= STORE_64;
  }

  public static boolean isStore(int op) {
    return op >= STORE_8 && op <= STORE_64;
  }

  public static boolean isUpdate(int op) {
    return op >= UPDATE_32_ADD && op <= UPDATE_64_XOR;
  }

  /** Returns the number of bytes that a load or store accesses, or 0 for any other opcode. */
  public static int getAccessBytes(int op) {
    return switch (op) {
      case LOAD_8_S, LOAD_8_U, STORE_8 -> 1;
      case LOAD_16_S, LOAD_16_U, STORE_16 -> 2;
      case LOAD_32_S, LOAD_32_U, STORE_32, LOAD_32_ADD, UPDATE_32_ADD -> 4;
      case LOAD_64, STORE_64, LOAD_64_ADD, LOAD_64_XOR, UPDATE_64_ADD, UPDATE_64_XOR -> 8;
      default -> 0;
    };
  }
}
