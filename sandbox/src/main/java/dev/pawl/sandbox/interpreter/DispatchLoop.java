package dev.pawl.sandbox.interpreter;

import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_SHIFT;
import static java.lang.Double.doubleToLongBits;
import static java.lang.Float.floatToIntBits;

import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.machine.Machine;
import jdk.internal.misc.Unsafe;

/**
 * The interpreter's hot loop, for little-endian machines.
 *
 * <p>It contains no calls, so the JIT compiler keeps its state in machine registers. Whatever needs
 * one (guest and host calls, unmapped memory, traps) ends the loop and is left to {@link
 * Interpreter}. {@code doubleToLongBits} and {@code floatToIntBits} make every NaN result
 * canonical.
 *
 * <p>The repetition is deliberate, and {@code journal/sandbox.md} has the measurements. Each case
 * loads its own operands, because C2 evaluates an expression that two cases share before the
 * switch, for every instruction. There are no helper methods, because C2 does not inline calls in
 * cases that were rare during profiling. The method must stay under 8,000 bytes to be compiled.
 *
 * <p>Unchecked accesses are safe because the compiler emits only jumps within a function that ends
 * in RETURN, every register number lies inside {@link Machine}'s stack, and every guest address is
 * compared with the memory size first.
 */
public final class DispatchLoop {
  // The byte offsets of the operands within an instruction.
  private static final long A = 2;
  private static final long B = 4;
  private static final long C = 6;
  private static final long D = 1;

  private static final long U32 = 0xFFFF_FFFFL;

  /** Adding this to both sides makes a comparison unsigned. */
  private static final long SIGN = Long.MIN_VALUE;

  private static final long CODE_BASE = Unsafe.ARRAY_LONG_BASE_OFFSET;

  /** The offset of the first element of a byte[] or boolean[]. */
  private static final long BASE = Unsafe.ARRAY_BYTE_BASE_OFFSET;

  private DispatchLoop() {}

  /** Runs until the slice ends, or the word before {@code machine.pc} needs the interpreter. */
  @SuppressWarnings({
    "IntLongMath",
    "NarrowCalculation", // i32 results wrap at 32 bits.
    "LabelledBreakTarget" // All taken jumps share one tail.
  })
  static void run(Machine machine) {
    final Unsafe u = Machine.UNSAFE; // A local takes less bytecode than a field.
    final long[] code = machine.code;
    // Equals machine.frame. C2 needs no sign extension for an operand if its address has a
    // constant.
    final long frame = ((machine.frame - 1) & -Long.BYTES) + Long.BYTES;
    final byte[] memory = machine.memory.getBytes();
    final boolean[] isMapped = machine.memory.getMappedFlags();
    final long size = machine.memory.getSizeBytes();
    // Also tells C2 that the arrays are not null, which spares each access a barrier.
    if (machine.pc >= code.length
        || size > memory.length
        || size >> BLOCK_SHIFT > isMapped.length) {
      throw new IllegalStateException(
          "pc " + machine.pc + " or memory size " + size + " is invalid");
    }
    long pc = CODE_BASE + machine.pc * 8L;
    long horizon = CODE_BASE + machine.horizon * 8;

    dispatch:
    for (; ; pc += Long.BYTES) {
      jump:
      {
        final int op = u.getByte(code, pc) & 0xFF;
        // A fifth of compiled Rust's instructions. A comparison costs less than the jump table.
        if (op == Op.I32_ADD) {
          u.putLong(
              frame + u.getChar(code, pc + A),
              u.getInt(frame + u.getChar(code, pc + B))
                  + u.getInt(frame + u.getChar(code, pc + C)));
          continue;
        }
        final long result;
        switch (op) {
          case Op.EQ ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                          == u.getLong(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.NE ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                          != u.getLong(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.LT_S ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                          < u.getLong(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.GE_S ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                          >= u.getLong(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.LT_U ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B)) + SIGN
                          < u.getLong(frame + u.getChar(code, pc + C)) + SIGN
                      ? 1
                      : 0;
          case Op.GE_U ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B)) + SIGN
                          >= u.getLong(frame + u.getChar(code, pc + C)) + SIGN
                      ? 1
                      : 0;
          case Op.F64_LT ->
              result =
                  u.getDouble(frame + u.getChar(code, pc + B))
                          < u.getDouble(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.F64_NOT_LT ->
              result =
                  !(u.getDouble(frame + u.getChar(code, pc + B))
                          < u.getDouble(frame + u.getChar(code, pc + C)))
                      ? 1
                      : 0;
          case Op.F64_LE ->
              result =
                  u.getDouble(frame + u.getChar(code, pc + B))
                          <= u.getDouble(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.F64_NOT_LE ->
              result =
                  !(u.getDouble(frame + u.getChar(code, pc + B))
                          <= u.getDouble(frame + u.getChar(code, pc + C)))
                      ? 1
                      : 0;
          case Op.ANY_BIT ->
              result =
                  (u.getLong(frame + u.getChar(code, pc + B))
                              & u.getLong(frame + u.getChar(code, pc + C)))
                          != 0
                      ? 1
                      : 0;
          case Op.NO_BIT ->
              result =
                  (u.getLong(frame + u.getChar(code, pc + B))
                              & u.getLong(frame + u.getChar(code, pc + C)))
                          == 0
                      ? 1
                      : 0;
          case Op.JUMP_EQ -> {
            if (u.getLong(frame + u.getChar(code, pc + B))
                == u.getLong(frame + u.getChar(code, pc + C))) break jump;
            continue;
          }
          case Op.JUMP_NE -> {
            if (u.getLong(frame + u.getChar(code, pc + B))
                != u.getLong(frame + u.getChar(code, pc + C))) break jump;
            continue;
          }
          case Op.JUMP_LT_S -> {
            if (u.getLong(frame + u.getChar(code, pc + B))
                < u.getLong(frame + u.getChar(code, pc + C))) break jump;
            continue;
          }
          case Op.JUMP_GE_S -> {
            if (u.getLong(frame + u.getChar(code, pc + B))
                >= u.getLong(frame + u.getChar(code, pc + C))) break jump;
            continue;
          }
          case Op.JUMP_LT_U -> {
            if (u.getLong(frame + u.getChar(code, pc + B)) + SIGN
                < u.getLong(frame + u.getChar(code, pc + C)) + SIGN) break jump;
            continue;
          }
          case Op.JUMP_GE_U -> {
            if (u.getLong(frame + u.getChar(code, pc + B)) + SIGN
                >= u.getLong(frame + u.getChar(code, pc + C)) + SIGN) break jump;
            continue;
          }
          case Op.JUMP_F64_LT -> {
            if (u.getDouble(frame + u.getChar(code, pc + B))
                < u.getDouble(frame + u.getChar(code, pc + C))) break jump;
            continue;
          }
          case Op.JUMP_F64_NOT_LT -> {
            if (!(u.getDouble(frame + u.getChar(code, pc + B))
                < u.getDouble(frame + u.getChar(code, pc + C)))) break jump;
            continue;
          }
          case Op.JUMP_F64_LE -> {
            if (u.getDouble(frame + u.getChar(code, pc + B))
                <= u.getDouble(frame + u.getChar(code, pc + C))) break jump;
            continue;
          }
          case Op.JUMP_F64_NOT_LE -> {
            if (!(u.getDouble(frame + u.getChar(code, pc + B))
                <= u.getDouble(frame + u.getChar(code, pc + C)))) break jump;
            continue;
          }
          case Op.JUMP_ANY_BIT -> {
            if ((u.getLong(frame + u.getChar(code, pc + B))
                    & u.getLong(frame + u.getChar(code, pc + C)))
                != 0) break jump;
            continue;
          }
          case Op.JUMP_NO_BIT -> {
            if ((u.getLong(frame + u.getChar(code, pc + B))
                    & u.getLong(frame + u.getChar(code, pc + C)))
                == 0) break jump;
            continue;
          }
          case Op.LOAD_8_S -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address >= size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result = u.getByte(memory, BASE + address);
          }
          case Op.LOAD_8_U -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address >= size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result = u.getByte(memory, BASE + address) & 0xFF;
          }
          case Op.LOAD_16_S -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address + 2 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result = u.getShort(memory, BASE + address);
          }
          case Op.LOAD_16_U -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address + 2 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result = u.getChar(memory, BASE + address);
          }
          case Op.LOAD_32_S -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address + 4 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result = u.getInt(memory, BASE + address);
          }
          case Op.LOAD_32_U -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address + 4 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result = u.getInt(memory, BASE + address) & U32;
          }
          case Op.LOAD_64 -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address + 8 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result = u.getLong(memory, BASE + address);
          }
          case Op.STORE_8 -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address >= size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            u.putByte(memory, BASE + address, (byte) u.getInt(frame + u.getChar(code, pc + A)));
            continue;
          }
          case Op.STORE_16 -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address + 2 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            u.putShort(memory, BASE + address, (short) u.getInt(frame + u.getChar(code, pc + A)));
            continue;
          }
          case Op.STORE_32 -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address + 4 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            u.putInt(memory, BASE + address, u.getInt(frame + u.getChar(code, pc + A)));
            continue;
          }
          case Op.STORE_64 -> {
            long address =
                ((u.getInt(frame + u.getChar(code, pc + B))
                            + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8))
                        & U32)
                    + u.getChar(code, pc + C);
            if (address + 8 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            u.putLong(memory, BASE + address, u.getLong(frame + u.getChar(code, pc + A)));
            continue;
          }
          case Op.MOVE -> result = u.getLong(frame + u.getChar(code, pc + B));
          case Op.AND ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                      & u.getLong(frame + u.getChar(code, pc + C));
          case Op.OR ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                      | u.getLong(frame + u.getChar(code, pc + C));
          case Op.XOR ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                      ^ u.getLong(frame + u.getChar(code, pc + C));
          case Op.EXTEND_8 -> result = (byte) u.getInt(frame + u.getChar(code, pc + B));
          case Op.EXTEND_16 -> result = (short) u.getInt(frame + u.getChar(code, pc + B));
          case Op.EXTEND_32 -> result = u.getInt(frame + u.getChar(code, pc + B));
          case Op.ZERO_EXTEND_32 -> result = u.getInt(frame + u.getChar(code, pc + B)) & U32;
          case Op.I32_SUB ->
              result =
                  u.getInt(frame + u.getChar(code, pc + B))
                      - u.getInt(frame + u.getChar(code, pc + C));
          case Op.I32_MUL ->
              result =
                  u.getInt(frame + u.getChar(code, pc + B))
                      * u.getInt(frame + u.getChar(code, pc + C));
          case Op.I32_DIV_S -> {
            int dividend = u.getInt(frame + u.getChar(code, pc + B));
            int divisor = u.getInt(frame + u.getChar(code, pc + C));
            if (divisor == 0 || (divisor == -1 && dividend == Integer.MIN_VALUE)) break dispatch;
            result = dividend / divisor;
          }
          case Op.I32_DIV_U -> {
            int dividend = u.getInt(frame + u.getChar(code, pc + B));
            int divisor = u.getInt(frame + u.getChar(code, pc + C));
            if (divisor == 0) break dispatch;
            result = Integer.divideUnsigned(dividend, divisor);
          }
          case Op.I32_REM_S -> {
            int dividend = u.getInt(frame + u.getChar(code, pc + B));
            int divisor = u.getInt(frame + u.getChar(code, pc + C));
            if (divisor == 0) break dispatch;
            result = dividend % divisor;
          }
          case Op.I32_REM_U -> {
            int dividend = u.getInt(frame + u.getChar(code, pc + B));
            int divisor = u.getInt(frame + u.getChar(code, pc + C));
            if (divisor == 0) break dispatch;
            result = Integer.remainderUnsigned(dividend, divisor);
          }
          case Op.I32_SHL ->
              result =
                  u.getInt(frame + u.getChar(code, pc + B))
                      << u.getInt(frame + u.getChar(code, pc + C));
          case Op.I32_SHR_S ->
              result =
                  u.getInt(frame + u.getChar(code, pc + B))
                      >> u.getInt(frame + u.getChar(code, pc + C));
          case Op.I32_SHR_U ->
              result =
                  u.getInt(frame + u.getChar(code, pc + B))
                      >>> u.getInt(frame + u.getChar(code, pc + C));
          case Op.I64_ADD ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                      + u.getLong(frame + u.getChar(code, pc + C));
          case Op.I64_SUB ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                      - u.getLong(frame + u.getChar(code, pc + C));
          case Op.I64_MUL ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                      * u.getLong(frame + u.getChar(code, pc + C));
          case Op.I64_DIV_S -> {
            long dividend = u.getLong(frame + u.getChar(code, pc + B));
            long divisor = u.getLong(frame + u.getChar(code, pc + C));
            if (divisor == 0 || (divisor == -1 && dividend == Long.MIN_VALUE)) break dispatch;
            result = dividend / divisor;
          }
          case Op.I64_DIV_U -> {
            long dividend = u.getLong(frame + u.getChar(code, pc + B));
            long divisor = u.getLong(frame + u.getChar(code, pc + C));
            if (divisor == 0) break dispatch;
            result = Long.divideUnsigned(dividend, divisor);
          }
          case Op.I64_REM_S -> {
            long dividend = u.getLong(frame + u.getChar(code, pc + B));
            long divisor = u.getLong(frame + u.getChar(code, pc + C));
            if (divisor == 0) break dispatch;
            result = dividend % divisor;
          }
          case Op.I64_REM_U -> {
            long dividend = u.getLong(frame + u.getChar(code, pc + B));
            long divisor = u.getLong(frame + u.getChar(code, pc + C));
            if (divisor == 0) break dispatch;
            result = Long.remainderUnsigned(dividend, divisor);
          }
          case Op.I64_SHL ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                      << u.getInt(frame + u.getChar(code, pc + C));
          case Op.I64_SHR_S ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                      >> u.getInt(frame + u.getChar(code, pc + C));
          case Op.I64_SHR_U ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                      >>> u.getInt(frame + u.getChar(code, pc + C));
          case Op.I32_ROTL -> {
            int value = u.getInt(frame + u.getChar(code, pc + B));
            int count = u.getInt(frame + u.getChar(code, pc + C));
            result = value << count | value >>> -count;
          }
          case Op.I64_ROTL -> {
            long value = u.getLong(frame + u.getChar(code, pc + B));
            int count = u.getInt(frame + u.getChar(code, pc + C));
            result = value << count | value >>> -count;
          }
          case Op.F32_EQ ->
              result =
                  u.getFloat(frame + u.getChar(code, pc + B))
                          == u.getFloat(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.F32_LT ->
              result =
                  u.getFloat(frame + u.getChar(code, pc + B))
                          < u.getFloat(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.F32_LE ->
              result =
                  u.getFloat(frame + u.getChar(code, pc + B))
                          <= u.getFloat(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.F32_ADD ->
              result =
                  floatToIntBits(
                      u.getFloat(frame + u.getChar(code, pc + B))
                          + u.getFloat(frame + u.getChar(code, pc + C)));
          case Op.F32_SUB ->
              result =
                  floatToIntBits(
                      u.getFloat(frame + u.getChar(code, pc + B))
                          - u.getFloat(frame + u.getChar(code, pc + C)));
          case Op.F32_MUL ->
              result =
                  floatToIntBits(
                      u.getFloat(frame + u.getChar(code, pc + B))
                          * u.getFloat(frame + u.getChar(code, pc + C)));
          case Op.F32_DIV ->
              result =
                  floatToIntBits(
                      u.getFloat(frame + u.getChar(code, pc + B))
                          / u.getFloat(frame + u.getChar(code, pc + C)));
          case Op.F32_SQRT ->
              result =
                  floatToIntBits((float) Math.sqrt(u.getFloat(frame + u.getChar(code, pc + B))));
          case Op.F32_FROM_I64 ->
              result = floatToIntBits((float) u.getLong(frame + u.getChar(code, pc + B)));
          case Op.F32_FROM_F64 ->
              result = floatToIntBits((float) u.getDouble(frame + u.getChar(code, pc + B)));
          case Op.F64_EQ ->
              result =
                  u.getDouble(frame + u.getChar(code, pc + B))
                          == u.getDouble(frame + u.getChar(code, pc + C))
                      ? 1
                      : 0;
          case Op.F64_ADD ->
              result =
                  doubleToLongBits(
                      u.getDouble(frame + u.getChar(code, pc + B))
                          + u.getDouble(frame + u.getChar(code, pc + C)));
          case Op.F64_SUB ->
              result =
                  doubleToLongBits(
                      u.getDouble(frame + u.getChar(code, pc + B))
                          - u.getDouble(frame + u.getChar(code, pc + C)));
          case Op.F64_MUL ->
              result =
                  doubleToLongBits(
                      u.getDouble(frame + u.getChar(code, pc + B))
                          * u.getDouble(frame + u.getChar(code, pc + C)));
          case Op.F64_DIV ->
              result =
                  doubleToLongBits(
                      u.getDouble(frame + u.getChar(code, pc + B))
                          / u.getDouble(frame + u.getChar(code, pc + C)));
          case Op.F64_SQRT ->
              result = doubleToLongBits(Math.sqrt(u.getDouble(frame + u.getChar(code, pc + B))));
          case Op.F64_FROM_I64 ->
              result =
                  Double.doubleToRawLongBits((double) u.getLong(frame + u.getChar(code, pc + B)));
          case Op.F64_FROM_F32 ->
              result = doubleToLongBits(u.getFloat(frame + u.getChar(code, pc + B)));
          case Op.I32_FROM_F64 -> {
            double value = u.getDouble(frame + u.getChar(code, pc + B));
            if (!(value > -0x1p31 - 1 && value < 0x1p31)) break dispatch;
            result = (int) value;
          }
          case Op.I64_FROM_F64 -> {
            double value = u.getDouble(frame + u.getChar(code, pc + B));
            if (!(value >= -0x1p63 && value < 0x1p63)) break dispatch;
            result = (long) value;
          }
          case Op.I32_FROM_F64_SATURATED ->
              result = (int) u.getDouble(frame + u.getChar(code, pc + B));
          case Op.I64_FROM_F64_SATURATED ->
              result = (long) u.getDouble(frame + u.getChar(code, pc + B));
          case Op.ADD_OFFSET ->
              result =
                  (int)
                      Math.min(
                          (u.getInt(frame + u.getChar(code, pc + B)) & U32)
                              + (u.getInt(frame + u.getChar(code, pc + C)) & U32),
                          U32);
          case Op.SELECT -> {
            // A mask, because a branch on a guest's condition would often be mispredicted.
            long mask = -(u.getInt(frame + u.getChar(code, pc + 8)) & U32) >> 63;
            u.putLong(
                frame + u.getChar(code, pc + A),
                (u.getLong(frame + u.getChar(code, pc + B)) & mask)
                    | (u.getLong(frame + u.getChar(code, pc + C)) & ~mask));
            pc += Long.BYTES;
            continue;
          }
          case Op.CONSTANT -> {
            u.putLong(frame + u.getChar(code, pc + A), u.getLong(code, pc + 8));
            pc += Long.BYTES;
            continue;
          }
          case Op.GLOBAL_GET -> result = machine.globals[u.getChar(code, pc + C)];
          case Op.GLOBAL_SET -> {
            machine.globals[u.getChar(code, pc + C)] = u.getLong(frame + u.getChar(code, pc + B));
            continue;
          }
          case Op.JUMP -> {
            break jump;
          }
          case Op.MOVE_JUMP -> {
            u.putLong(frame + u.getChar(code, pc + C), u.getLong(frame + u.getChar(code, pc + B)));
            break jump;
          }
          case Op.JUMP_TABLE -> {
            long skipped =
                Math.min(
                        u.getInt(frame + u.getChar(code, pc + B)) & U32,
                        u.getLong(frame + u.getChar(code, pc + C)))
                    * Long.BYTES;
            pc += skipped;
            horizon += skipped;
            continue;
          }
          case Op.I32_MUL_ADD ->
              result =
                  u.getInt(frame + u.getChar(code, pc + B))
                          * u.getInt(frame + u.getChar(code, pc + C))
                      + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          case Op.I32_SHL_ADD ->
              result =
                  (u.getInt(frame + u.getChar(code, pc + B))
                          << u.getInt(frame + u.getChar(code, pc + C)))
                      + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          case Op.I32_SHL_OR ->
              result =
                  (u.getInt(frame + u.getChar(code, pc + B))
                          << u.getInt(frame + u.getChar(code, pc + C)))
                      | u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          case Op.I32_SHR_U_AND ->
              result =
                  (u.getInt(frame + u.getChar(code, pc + B))
                          >>> u.getInt(frame + u.getChar(code, pc + C)))
                      & u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          case Op.I32_XOR_MUL ->
              result =
                  (u.getInt(frame + u.getChar(code, pc + B))
                          ^ u.getInt(frame + u.getChar(code, pc + C)))
                      * u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          case Op.I32_XOR_SUB ->
              result =
                  (u.getInt(frame + u.getChar(code, pc + B))
                          ^ u.getInt(frame + u.getChar(code, pc + C)))
                      - u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          case Op.I64_MUL_ADD ->
              result =
                  u.getLong(frame + u.getChar(code, pc + B))
                          * u.getLong(frame + u.getChar(code, pc + C))
                      + u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          case Op.I64_XOR_MUL ->
              result =
                  (u.getLong(frame + u.getChar(code, pc + B))
                          ^ u.getLong(frame + u.getChar(code, pc + C)))
                      * u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          case Op.I64_SHR_U_XOR ->
              result =
                  (u.getLong(frame + u.getChar(code, pc + B))
                          >>> u.getInt(frame + u.getChar(code, pc + C)))
                      ^ u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          case Op.I64_ROTL_XOR -> {
            long value = u.getLong(frame + u.getChar(code, pc + B));
            int count = u.getInt(frame + u.getChar(code, pc + C));
            result =
                (value << count | value >>> -count)
                    ^ u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          }
          case Op.I64_MUL_ROTL -> {
            long value =
                u.getLong(frame + u.getChar(code, pc + B))
                    * u.getLong(frame + u.getChar(code, pc + C));
            int count = u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
            result = value << count | value >>> -count;
          }
          case Op.F64_MUL_ADD ->
              result =
                  doubleToLongBits(
                      u.getDouble(frame + u.getChar(code, pc + B))
                              * u.getDouble(frame + u.getChar(code, pc + C))
                          + u.getDouble(frame + (u.getByte(code, pc + D) & 0xFFL) * 8));
          case Op.F64_SUB_MUL ->
              result =
                  doubleToLongBits(
                      (u.getDouble(frame + u.getChar(code, pc + B))
                              - u.getDouble(frame + u.getChar(code, pc + C)))
                          * u.getDouble(frame + (u.getByte(code, pc + D) & 0xFFL) * 8));
          case Op.LOAD_32_ADD -> {
            long address =
                (u.getInt(frame + u.getChar(code, pc + B)) & U32) + u.getChar(code, pc + C);
            if (address + 4 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result =
                u.getInt(memory, BASE + address)
                    + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          }
          case Op.LOAD_64_ADD -> {
            long address =
                (u.getInt(frame + u.getChar(code, pc + B)) & U32) + u.getChar(code, pc + C);
            if (address + 8 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result =
                u.getLong(memory, BASE + address)
                    + u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          }
          case Op.LOAD_64_XOR -> {
            long address =
                (u.getInt(frame + u.getChar(code, pc + B)) & U32) + u.getChar(code, pc + C);
            if (address + 8 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            result =
                u.getLong(memory, BASE + address)
                    ^ u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8);
          }
          case Op.UPDATE_32_ADD -> {
            long address =
                (u.getInt(frame + u.getChar(code, pc + B)) & U32) + u.getChar(code, pc + C);
            if (address + 4 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            u.putInt(
                memory,
                BASE + address,
                u.getInt(memory, BASE + address)
                    + u.getInt(frame + (u.getByte(code, pc + D) & 0xFFL) * 8));
            continue;
          }
          case Op.UPDATE_64_ADD -> {
            long address =
                (u.getInt(frame + u.getChar(code, pc + B)) & U32) + u.getChar(code, pc + C);
            if (address + 8 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            u.putLong(
                memory,
                BASE + address,
                u.getLong(memory, BASE + address)
                    + u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8));
            continue;
          }
          case Op.UPDATE_64_XOR -> {
            long address =
                (u.getInt(frame + u.getChar(code, pc + B)) & U32) + u.getChar(code, pc + C);
            if (address + 8 > size || !u.getBoolean(isMapped, BASE + (address >>> BLOCK_SHIFT)))
              break dispatch;
            u.putLong(
                memory,
                BASE + address,
                u.getLong(memory, BASE + address)
                    ^ u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8));
            continue;
          }
          case Op.MOVE_PAIR -> {
            u.putLong(frame + u.getChar(code, pc + A), u.getLong(frame + u.getChar(code, pc + B)));
            u.putLong(
                frame + u.getChar(code, pc + C),
                u.getLong(frame + (u.getByte(code, pc + D) & 0xFFL) * 8));
            continue;
          }
          case Op.F64_MIN ->
              result =
                  doubleToLongBits(
                      Math.min(
                          u.getDouble(frame + u.getChar(code, pc + B)),
                          u.getDouble(frame + u.getChar(code, pc + C))));
          case Op.F64_MAX ->
              result =
                  doubleToLongBits(
                      Math.max(
                          u.getDouble(frame + u.getChar(code, pc + B)),
                          u.getDouble(frame + u.getChar(code, pc + C))));
          default -> {
            break dispatch;
          }
        }
        u.putLong(frame + u.getChar(code, pc + A), result);
        continue;
      }
      if (pc >= horizon) {
        break;
      }
      long distance = (long) (u.getInt(code, pc) >> 8) * Long.BYTES;
      pc += distance;
      horizon += distance;
    }
    machine.pc = (int) ((pc - CODE_BASE) >> 3) + 1;
    machine.horizon = (horizon - CODE_BASE) >> 3;
  }
}
