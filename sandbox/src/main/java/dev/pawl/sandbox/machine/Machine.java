package dev.pawl.sandbox.machine;

import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.code.FunctionHeader;
import dev.pawl.sandbox.code.Instruction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import jdk.internal.misc.Unsafe;

/**
 * The state of the callback that one thread is running.
 *
 * <p>Fuel is counted in words of code. {@link #horizon} is the value of {@link #pc} at which it
 * would run out, so straight-line code pays without any instruction, and a jump moves the horizon
 * along with the program counter. The horizon covers one slice, and {@link #reservedWords} the
 * rest.
 */
public final class Machine {
  /** A word of register code replaces two to three WebAssembly instructions. */
  public static final int FUEL_PER_WORD = 2;

  /** Caps fuel limits so that the horizon can be scaled to bytes. */
  public static final long MAX_WORDS = 1L << 56;

  public static final Unsafe UNSAFE = Unsafe.getUnsafe();

  /** Copying this many bytes takes about as long as one instruction. */
  public static final int BYTES_PER_WORD = 32;

  static final int MAX_CALL_DEPTH = 1024;

  private static final int CALL_WORDS = 4;

  private static final int STACK_BYTES = 1 << 20;
  private static final int FRAME_BYTES = Instruction.REGISTER_COUNT * Long.BYTES;

  /** How far beyond its last local the setup of a frame may write. */
  private static final int SURPLUS_BYTES = 64;

  /**
   * Off the heap, so that a register is one indexed operand. A whole frame fits after the highest
   * permitted {@link #frame}, so no register number can address anything outside the stack.
   */
  private final MemorySegment stack;

  public final LinearMemory memory = new LinearMemory();
  public long[] code = new long[0];
  public long[] globals = new long[16];

  /** The index in {@link #code} of the next word. */
  public int pc;

  public long horizon;

  /** The callback's fuel beyond the {@link #horizon}. */
  public long reservedWords;

  /** The fuel of a whole slice, even if the callback has less left. */
  public long sliceWords;

  /** The address of register 0 of the current function. */
  public long frame;

  /** For each suspended caller, the index of its call instruction and its frame. */
  public final int[] callPcs = new int[MAX_CALL_DEPTH];

  public final long[] callerFrames = new long[MAX_CALL_DEPTH];
  public int callDepth;

  public Machine(Arena arena) {
    stack = arena.allocate(STACK_BYTES + FRAME_BYTES + SURPLUS_BYTES, 64);
  }

  public long getStackAddress() {
    return stack.address();
  }

  long getFreeStackBytes() {
    return stack.address() + STACK_BYTES - frame;
  }

  public static long getLimitWords(long fuelLimit) {
    return Math.min(fuelLimit / FUEL_PER_WORD, MAX_WORDS);
  }

  /** Returns the fuel of a call, apart from its first word and the callee's setup. */
  public static int getCallWords(int argumentCount) {
    return CALL_WORDS + argumentCount / 2;
  }

  /** Returns the fuel of initializing the constants and the locals of a function. */
  public static int getSetupWords(long header) {
    return (FunctionHeader.getConstantCount(header) + FunctionHeader.getLocalCount(header))
        * Long.BYTES
        / BYTES_PER_WORD;
  }

  /** Starts an uninitialized frame for the function at {@code entry}, called at {@code callPc}. */
  public void pushFrame(int callPc, int entry) {
    if (callDepth == MAX_CALL_DEPTH) {
      throw new Trap("call stack exhausted: more than " + MAX_CALL_DEPTH + " nested calls");
    }
    // The callee's lowest constant goes in the caller's first free register.
    int lowestConstant = Instruction.FIRST_LOCAL - FunctionHeader.getConstantCount(code[entry]);
    long distanceBytes = (Instruction.getB(code[callPc]) - lowestConstant) * 8L;
    if (distanceBytes > getFreeStackBytes()) {
      throw new Trap("call stack exhausted: frames exceed " + STACK_BYTES + " bytes");
    }
    callPcs[callDepth] = callPc;
    callerFrames[callDepth++] = frame;
    frame += distanceBytes;
  }

  /** Copies the constants of the function at {@code entry} to the current frame. */
  public void loadConstants(int entry) {
    int constantCount = FunctionHeader.getConstantCount(code[entry]);
    UNSAFE.copyMemory(
        code,
        Unsafe.ARRAY_LONG_BASE_OFFSET + (entry + 1) * 8L,
        null,
        frame + (Instruction.FIRST_LOCAL - constantCount) * 8L,
        constantCount * 8L);
  }

  public long getRegister(int register) {
    return UNSAFE.getLong(frame + register * 8L);
  }

  public void setRegister(int register, long value) {
    UNSAFE.putLong(frame + register * 8L, value);
  }

  /** Clears the registers from {@code start} up to {@code end}, and up to eight after them. */
  public void clearRegisters(int start, int end) {
    long address = frame + start * 8L;
    long endAddress = frame + end * 8L;
    do {
      UNSAFE.putLong(address, 0);
      UNSAFE.putLong(address + 8, 0);
      UNSAFE.putLong(address + 16, 0);
      UNSAFE.putLong(address + 24, 0);
      UNSAFE.putLong(address + 32, 0);
      UNSAFE.putLong(address + 40, 0);
      UNSAFE.putLong(address + 48, 0);
      UNSAFE.putLong(address + 56, 0);
      address += SURPLUS_BYTES;
    } while (address < endAddress);
  }

  public void jump(int target) {
    horizon += target - pc;
    pc = target;
  }

  public long getRemainingWords() {
    return horizon + reservedWords - pc;
  }

  /** Sets the horizon to the end of a slice of {@code sliceFuel}, or of the remaining fuel. */
  public void startSlice(long sliceFuel) {
    long remainingWords = getRemainingWords();
    sliceWords = sliceFuel / FUEL_PER_WORD;
    long availableWords = Math.min(sliceWords, remainingWords);
    horizon = pc + availableWords;
    reservedWords = remainingWords - availableWords;
  }

  /** Charges the fuel of {@code wordCount} instructions, and traps if none is left. */
  public void charge(long wordCount) {
    horizon -= wordCount;
    if (getRemainingWords() < 0) {
      throw new Trap("out of fuel");
    }
  }

  public void chargeBytes(long byteCount) {
    charge(byteCount / BYTES_PER_WORD);
  }

  /** Checks, maps and charges for a range of memory whose bounds are unsigned. */
  public byte[] accessMemory(int address, int length) {
    mapMemory(Integer.toUnsignedLong(address), Integer.toUnsignedLong(length));
    return memory.getBytes();
  }

  public void mapMemory(long address, long length) {
    chargeBytes(length + (long) memory.map(address, length) * LinearMemory.BLOCK_BYTES);
  }
}
