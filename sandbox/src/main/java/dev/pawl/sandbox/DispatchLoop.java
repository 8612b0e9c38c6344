package dev.pawl.sandbox;

import static dev.pawl.sandbox.Instruction.A_SHIFT;
import static dev.pawl.sandbox.Instruction.B_SHIFT;
import static dev.pawl.sandbox.Instruction.C_SHIFT;
import static dev.pawl.sandbox.Instruction.IMMEDIATE_SHIFT;
import static dev.pawl.sandbox.LinearMemory.BLOCK_SHIFT;
import static java.lang.Double.doubleToLongBits;
import static java.lang.Double.longBitsToDouble;
import static java.lang.Float.floatToIntBits;
import static java.lang.Float.intBitsToFloat;

import org.agrona.UnsafeApi;

/**
 * The interpreter's hot loop.
 *
 * <p>It contains no calls that survive inlining, so the JIT compiler keeps its state in machine
 * registers. Whatever needs one (guest and host calls, unmapped memory, traps) ends the loop and is
 * left to {@link Interpreter}. {@code doubleToLongBits} and {@code floatToIntBits} make every NaN
 * result canonical.
 */
final class DispatchLoop {
  private static final long U32 = 0xFFFF_FFFFL;
  private static final long REGISTER_OFFSET_MASK = (Instruction.REGISTER_COUNT - 1) * 8L;
  private static final long BYTES = UnsafeApi.arrayBaseOffset(byte[].class);

  private DispatchLoop() {}

  /** Runs until fuel is exhausted, or the word before {@code machine.pc} needs the interpreter. */
  @SuppressWarnings({
    "IntLongMath", // i32 results wrap at 32 bits.
    "LabelledBreakTarget" // All taken jumps share one tail.
  })
  static void run(Machine machine) {
    final long[] code = machine.code;
    final long frame = machine.frame;
    final byte[] memory = machine.memory.getBytes();
    final boolean[] isMapped = machine.memory.getMappedFlags();
    final long size = machine.memory.getSizeBytes();
    int pc = machine.pc;
    long horizon = machine.horizon;

    dispatch:
    while (true) {
      final long word = code[pc++];
      final long b = UnsafeApi.getLong(frame + (word >>> (B_SHIFT - 3) & REGISTER_OFFSET_MASK));
      final long c = UnsafeApi.getLong(frame + (word >>> (C_SHIFT - 3) & REGISTER_OFFSET_MASK));
      final long a = frame + (word >>> (A_SHIFT - 3) & REGISTER_OFFSET_MASK);
      jump:
      {
        final long result;
        switch ((int) word & 0xFF) {
          case Op.EQ -> result = b == c ? 1 : 0;
          case Op.NE -> result = b != c ? 1 : 0;
          case Op.LT_S -> result = b < c ? 1 : 0;
          case Op.GE_S -> result = b >= c ? 1 : 0;
          case Op.LT_U -> result = Long.compareUnsigned(b, c) < 0 ? 1 : 0;
          case Op.GE_U -> result = Long.compareUnsigned(b, c) >= 0 ? 1 : 0;
          case Op.F64_LT -> result = longBitsToDouble(b) < longBitsToDouble(c) ? 1 : 0;
          case Op.F64_NOT_LT -> result = !(longBitsToDouble(b) < longBitsToDouble(c)) ? 1 : 0;
          case Op.F64_LE -> result = longBitsToDouble(b) <= longBitsToDouble(c) ? 1 : 0;
          case Op.F64_NOT_LE -> result = !(longBitsToDouble(b) <= longBitsToDouble(c)) ? 1 : 0;
          case Op.ANY_BIT -> result = (b & c) != 0 ? 1 : 0;
          case Op.NO_BIT -> result = (b & c) == 0 ? 1 : 0;
          case Op.JUMP_EQ -> {
            if (b == c) break jump;
            continue;
          }
          case Op.JUMP_NE -> {
            if (b != c) break jump;
            continue;
          }
          case Op.JUMP_LT_S -> {
            if (b < c) break jump;
            continue;
          }
          case Op.JUMP_GE_S -> {
            if (b >= c) break jump;
            continue;
          }
          case Op.JUMP_LT_U -> {
            if (Long.compareUnsigned(b, c) < 0) break jump;
            continue;
          }
          case Op.JUMP_GE_U -> {
            if (Long.compareUnsigned(b, c) >= 0) break jump;
            continue;
          }
          case Op.JUMP_F64_LT -> {
            if (longBitsToDouble(b) < longBitsToDouble(c)) break jump;
            continue;
          }
          case Op.JUMP_F64_NOT_LT -> {
            if (!(longBitsToDouble(b) < longBitsToDouble(c))) break jump;
            continue;
          }
          case Op.JUMP_F64_LE -> {
            if (longBitsToDouble(b) <= longBitsToDouble(c)) break jump;
            continue;
          }
          case Op.JUMP_F64_NOT_LE -> {
            if (!(longBitsToDouble(b) <= longBitsToDouble(c))) break jump;
            continue;
          }
          case Op.JUMP_ANY_BIT -> {
            if ((b & c) != 0) break jump;
            continue;
          }
          case Op.JUMP_NO_BIT -> {
            if ((b & c) == 0) break jump;
            continue;
          }
          case Op.LOAD_8_S -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 1 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            result = UnsafeApi.getByte(memory, BYTES + address);
          }
          case Op.LOAD_8_U -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 1 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            result = UnsafeApi.getByte(memory, BYTES + address) & 0xFF;
          }
          case Op.LOAD_16_S -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 2 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            result = UnsafeApi.getShort(memory, BYTES + address);
          }
          case Op.LOAD_16_U -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 2 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            result = UnsafeApi.getChar(memory, BYTES + address);
          }
          case Op.LOAD_32_S -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 4 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            result = UnsafeApi.getInt(memory, BYTES + address);
          }
          case Op.LOAD_32_U -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 4 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            result = UnsafeApi.getInt(memory, BYTES + address) & U32;
          }
          case Op.LOAD_64 -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 8 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            result = UnsafeApi.getLong(memory, BYTES + address);
          }
          case Op.STORE_8 -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 1 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            UnsafeApi.putByte(memory, BYTES + address, (byte) UnsafeApi.getLong(a));
            continue;
          }
          case Op.STORE_16 -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 2 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            UnsafeApi.putShort(memory, BYTES + address, (short) UnsafeApi.getLong(a));
            continue;
          }
          case Op.STORE_32 -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 4 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            UnsafeApi.putInt(memory, BYTES + address, (int) UnsafeApi.getLong(a));
            continue;
          }
          case Op.STORE_64 -> {
            long address = ((b + c) & U32) + (word >>> IMMEDIATE_SHIFT);
            if (address + 8 > size || !isMapped[(int) (address >>> BLOCK_SHIFT)]) break dispatch;
            UnsafeApi.putLong(memory, BYTES + address, UnsafeApi.getLong(a));
            continue;
          }
          case Op.MOVE -> result = b;
          case Op.AND -> result = b & c;
          case Op.OR -> result = b | c;
          case Op.XOR -> result = b ^ c;
          case Op.EXTEND_8 -> result = (byte) b;
          case Op.EXTEND_16 -> result = (short) b;
          case Op.EXTEND_32 -> result = (int) b;
          case Op.ZERO_EXTEND_32 -> result = b & U32;
          case Op.I32_ADD -> result = (int) (b + c);
          case Op.I32_SUB -> result = (int) (b - c);
          case Op.I32_MUL -> result = (int) (b * c);
          case Op.I32_DIV_S -> {
            if (c == 0 || (c == -1 && b == Integer.MIN_VALUE)) break dispatch;
            result = (int) b / (int) c;
          }
          case Op.I32_DIV_U -> {
            if (c == 0) break dispatch;
            result = Integer.divideUnsigned((int) b, (int) c);
          }
          case Op.I32_REM_S -> {
            if (c == 0) break dispatch;
            result = (int) b % (int) c;
          }
          case Op.I32_REM_U -> {
            if (c == 0) break dispatch;
            result = Integer.remainderUnsigned((int) b, (int) c);
          }
          case Op.I32_SHL -> result = (int) b << (int) c;
          case Op.I32_SHR_S -> result = (int) b >> (int) c;
          case Op.I32_SHR_U -> result = (int) b >>> (int) c;
          case Op.I32_ROTL -> result = (int) b << (int) c | (int) b >>> -(int) c;
          case Op.I64_ADD -> result = b + c;
          case Op.I64_SUB -> result = b - c;
          case Op.I64_MUL -> result = b * c;
          case Op.I64_DIV_S -> {
            if (c == 0 || (c == -1 && b == Long.MIN_VALUE)) break dispatch;
            result = b / c;
          }
          case Op.I64_DIV_U -> {
            if (c == 0) break dispatch;
            result = Long.divideUnsigned(b, c);
          }
          case Op.I64_REM_S -> {
            if (c == 0) break dispatch;
            result = b % c;
          }
          case Op.I64_REM_U -> {
            if (c == 0) break dispatch;
            result = Long.remainderUnsigned(b, c);
          }
          case Op.I64_SHL -> result = b << c;
          case Op.I64_SHR_S -> result = b >> c;
          case Op.I64_SHR_U -> result = b >>> c;
          case Op.I64_ROTL -> result = b << c | b >>> -(int) c;
          case Op.F32_EQ -> result = intBitsToFloat((int) b) == intBitsToFloat((int) c) ? 1 : 0;
          case Op.F32_LT -> result = intBitsToFloat((int) b) < intBitsToFloat((int) c) ? 1 : 0;
          case Op.F32_LE -> result = intBitsToFloat((int) b) <= intBitsToFloat((int) c) ? 1 : 0;
          case Op.F32_ADD ->
              result = floatToIntBits(intBitsToFloat((int) b) + intBitsToFloat((int) c));
          case Op.F32_SUB ->
              result = floatToIntBits(intBitsToFloat((int) b) - intBitsToFloat((int) c));
          case Op.F32_MUL ->
              result = floatToIntBits(intBitsToFloat((int) b) * intBitsToFloat((int) c));
          case Op.F32_DIV ->
              result = floatToIntBits(intBitsToFloat((int) b) / intBitsToFloat((int) c));
          case Op.F32_SQRT -> result = floatToIntBits((float) Math.sqrt(intBitsToFloat((int) b)));
          case Op.F32_FROM_I64 -> result = floatToIntBits((float) b);
          case Op.F32_FROM_F64 -> result = floatToIntBits((float) longBitsToDouble(b));
          case Op.F64_EQ -> result = longBitsToDouble(b) == longBitsToDouble(c) ? 1 : 0;
          case Op.F64_ADD -> result = doubleToLongBits(longBitsToDouble(b) + longBitsToDouble(c));
          case Op.F64_SUB -> result = doubleToLongBits(longBitsToDouble(b) - longBitsToDouble(c));
          case Op.F64_MUL -> result = doubleToLongBits(longBitsToDouble(b) * longBitsToDouble(c));
          case Op.F64_DIV -> result = doubleToLongBits(longBitsToDouble(b) / longBitsToDouble(c));
          case Op.F64_SQRT -> result = doubleToLongBits(Math.sqrt(longBitsToDouble(b)));
          case Op.F64_FROM_I64 -> result = doubleToLongBits((double) b);
          case Op.F64_FROM_F32 -> result = doubleToLongBits(intBitsToFloat((int) b));
          case Op.I32_FROM_F64 -> {
            double value = longBitsToDouble(b);
            if (!(value > -0x1p31 - 1 && value < 0x1p31)) break dispatch;
            result = (int) value;
          }
          case Op.I64_FROM_F64 -> {
            double value = longBitsToDouble(b);
            if (!(value >= -0x1p63 && value < 0x1p63)) break dispatch;
            result = (long) value;
          }
          case Op.I32_FROM_F64_SATURATED -> result = (int) longBitsToDouble(b);
          case Op.I64_FROM_F64_SATURATED -> result = (long) longBitsToDouble(b);
          case Op.ADD_OFFSET -> result = (int) Math.min((b & U32) + (c & U32), U32);
          case Op.SELECT -> {
            long condition =
                UnsafeApi.getLong(frame + (word >>> (IMMEDIATE_SHIFT - 3) & REGISTER_OFFSET_MASK));
            // Arithmetic, because a branch on a guest's condition would often be mispredicted.
            result = c ^ ((b ^ c) & (-(condition & U32) >> 63));
          }
          case Op.CONSTANT -> result = code[pc++];
          case Op.GLOBAL_GET -> result = machine.globals[(int) (word >>> IMMEDIATE_SHIFT)];
          case Op.GLOBAL_SET -> {
            machine.globals[(int) (word >>> IMMEDIATE_SHIFT)] = b;
            continue;
          }
          case Op.JUMP -> {
            break jump;
          }
          case Op.JUMP_TABLE -> {
            int skipped = (int) Math.min(b & U32, word >> A_SHIFT);
            pc += skipped;
            horizon += skipped;
            continue;
          }
          default -> {
            break dispatch;
          }
        }
        UnsafeApi.putLong(a, result);
        continue;
      }
      if (pc > horizon) {
        break;
      }
      pc += (int) (word >> A_SHIFT);
      horizon += word >> A_SHIFT;
    }
    machine.pc = pc;
    machine.horizon = horizon;
  }
}
