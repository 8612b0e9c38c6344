package dev.pawl.sandbox.runner;

import static dev.pawl.sandbox.code.Instruction.FIRST_LOCAL;
import static dev.pawl.sandbox.code.Instruction.getD;
import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_BYTES;
import static dev.pawl.sandbox.machine.Machine.UNSAFE;
import static dev.pawl.sandbox.x64.Register.RAX;
import static dev.pawl.sandbox.x64.Register.RDI;
import static dev.pawl.sandbox.x64.Register.RDX;
import static dev.pawl.sandbox.x64.Register.RSI;
import static dev.pawl.sandbox.x64.Register.RSP;
import static java.util.Objects.requireNonNull;

import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.code.HostFunction;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.code.WasiFunction;
import dev.pawl.sandbox.compiler.ContextLayout;
import dev.pawl.sandbox.interpreter.BulkMemory;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.HostCalls;
import dev.pawl.sandbox.interpreter.RareNumerics;
import dev.pawl.sandbox.machine.Machine;
import dev.pawl.sandbox.machine.MemoryImage;
import dev.pawl.sandbox.wasi.WasiCalls;
import dev.pawl.sandbox.x64.Register;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Runs machine code on one thread, and executes what it leaves to Java. */
public final class NativeRunner implements AutoCloseable {
  /** How a slice has ended. */
  public enum Status {
    RETURNED,
    SUSPENDED,
    /** The callback is abandoned, and its effects must be undone. */
    FELL_BACK
  }

  /** Prefetching more would evict its start from the cache. */
  private static final long MAX_PREFETCHED_BYTES = 192 << 10;

  private static final int HOST_FUNCTION_COUNT = HostFunction.values().length;
  private static final int WASI_FUNCTION_COUNT = WasiFunction.values().length;
  private static final int RESULT_REGISTER = FIRST_LOCAL + ContextLayout.EXIT_RESULT_INDEX;

  /** The operands of an exit are its arguments, in the order in which a host call takes them. */
  private static final long EXIT_OPERANDS =
      Instruction.encode(0, RESULT_REGISTER, FIRST_LOCAL, FIRST_LOCAL + 1, 0);

  private static final long FURTHER_OPERANDS =
      Instruction.encode(0, FIRST_LOCAL + 3, FIRST_LOCAL + 4, FIRST_LOCAL + 5, 0);

  final GuestSpace space = new GuestSpace();
  private final NativeMemory memory = new NativeMemory(space);
  private final Machine machine;
  private final WasiCalls wasi;
  private final LongPredicate memoryAdmission;

  /** The machine's code during an exit. */
  private final long[] operandWord = new long[1];

  private @Nullable CompiledModule module;
  private @Nullable GuestHost host;
  private long limitWords;
  private boolean hasEntered;
  private boolean isRunnable;
  private long lastCodeAddress;
  private long lastImageAddress;

  /** The largest linear memory that {@link #memoryAdmission} has allowed. */
  private long admittedBytes;

  /**
   * @param machine keeps the fuel, and passes arguments and memory to host calls. An interpreter
   *     may use it between callbacks.
   * @param memoryAdmission decides whether the runner may take this many bytes in all
   */
  public NativeRunner(Machine machine, LongPredicate memoryAdmission) {
    this.machine = machine;
    this.memoryAdmission = memoryAdmission;
    wasi = new WasiCalls(machine);
  }

  /** Returns the memory that a runner takes if no linear memory exceeds {@code memoryBytes}. */
  public static long getResidentBytes(long memoryBytes) {
    return GuestSpace.getResidentBytes(memoryBytes);
  }

  /**
   * Prepares a call of the function at {@code entry}, whose arguments are 0, and abandons the last.
   * {@code code} and {@code image} must not be freed until it has ended.
   */
  public void prepareCall(
      CompiledModule module,
      NativeCode code,
      ImageCache image,
      long entry,
      long fuelLimit,
      @Nullable GuestHost host) {
    this.module = module;
    this.host = host;
    hasEntered = false;
    lastCodeAddress = setPrefetchRange(0, code, lastCodeAddress);
    lastImageAddress = setPrefetchRange(1, image, lastImageAddress);
    memory.startCallback(module.image(), image);
    wasi.reset();

    long[] globals = module.globals();
    ContextLayout layout = code.layout;
    Objects.checkIndex(globals.length, layout.globalCount() + 1);
    for (int slot = 0; slot < layout.globalCount() + layout.argumentCount(); slot++) {
      space.put(ContextLayout.getGlobalOffset(slot), slot < globals.length ? globals[slot] : 0);
    }
    for (int register = 0; register < Register.COUNT; register++) {
      space.put(HostContext.getRegisterOffset(register), 0);
    }
    space.put(HostContext.getRegisterOffset(RSP), space.memory + HostContext.STACK_TOP);
    space.put(HostContext.ENTRY, entry);
    space.put(HostContext.MAPS_WHOLE_ACCESS, module.level().chargesFirstTouchByStart() ? 0 : 1);

    limitWords = Machine.getLimitWords(fuelLimit);
    machine.memory.reset(MemoryImage.EMPTY, module.initialPages());
    machine.memory.setBacking(memory);
    machine.code = operandWord;
    machine.frame = space.memory + layout.getArgumentOffset(0) - (long) Long.BYTES * FIRST_LOCAL;
    machine.pc = 0;
    machine.horizon = 0;
    machine.reservedWords =
        limitWords - (long) globals.length * Long.BYTES / Machine.BYTES_PER_WORD;
    isRunnable = true;
  }

  /** {@code index} is below the function's parameter count. */
  public void setArgument(int index, long value) {
    if (index < ContextLayout.ARGUMENT_REGISTERS.size()) {
      space.put(HostContext.getRegisterOffset(ContextLayout.ARGUMENT_REGISTERS.get(index)), value);
    } else {
      machine.setRegister(FIRST_LOCAL + index, value);
    }
  }

  /** Sets what {@link CrashReports} finds if the process crashes in the following calls. */
  public void setModuleId(long moduleId) {
    space.put(HostContext.MODULE_TAG, moduleId);
  }

  /** Starts the prepared call, or resumes it if its last slice was suspended. */
  public Status runSlice(long sliceFuel) {
    if (!isRunnable) {
      throw new IllegalStateException("no call is prepared or suspended");
    }
    isRunnable = false; // Resuming an ended call would return to an address on a dead stack.
    Status status = runToSliceEnd(sliceFuel);
    isRunnable = status == Status.SUSPENDED;
    return status;
  }

  private Status runToSliceEnd(long sliceFuel) {
    machine.startSlice(sliceFuel);
    try {
      if (wasi.isPending()) {
        wasi.resume();
        endHostCall();
        return Status.SUSPENDED;
      }
      while (true) {
        if (machine.getRemainingWords() < 0 || !tryPublishMemorySize()) {
          return Status.FELL_BACK;
        }
        int exitCode = runGuest();
        if (exitCode == Stubs.FELL_BACK || machine.getRemainingWords() < 0) {
          return Status.FELL_BACK;
        } else if (exitCode == Stubs.RETURNED) {
          wasi.flushLines(host);
          return Status.RETURNED;
        } else if (exitCode != Stubs.SUSPENDED) {
          executeExit(exitCode);
        }
        if (exitCode == Stubs.SUSPENDED || machine.horizon < machine.pc) {
          return machine.getRemainingWords() < 0 ? Status.FELL_BACK : Status.SUSPENDED;
        }
      }
    } catch (Trap _) {
      return Status.FELL_BACK;
    }
  }

  /** Is exact once the call has returned. */
  public long getFuelUsed() {
    return Math.clamp(limitWords - machine.getRemainingWords(), 0, limitWords)
        * Machine.FUEL_PER_WORD;
  }

  /** Returns a result of the call. The upper half of a narrow first one is unspecified. */
  public long getResult(int index) {
    return index == 0 ? getGuestRegister(RAX) : machine.getRegister(FIRST_LOCAL + index);
  }

  /** Returns the blocks that the call has touched and its {@link ImageCache} lacks. */
  public BitSet getUncachedBlocks() {
    return memory.uncachedBlocks;
  }

  @Override
  public void close() {
    space.release();
  }

  /** Returns the address of {@code allocation}, which needs no prefetch if it was the last. */
  private long setPrefetchRange(int index, Allocation allocation, long lastAddress) {
    int offset = HostContext.PREFETCH_RANGES + 2 * Long.BYTES * index;
    long end = Math.min(allocation.hotEnd, allocation.hotStart + MAX_PREFETCHED_BYTES);
    space.put(offset, allocation.hotStart);
    space.put(offset + Long.BYTES, allocation.getAddress() == lastAddress ? 0 : end);
    return allocation.getAddress();
  }

  private boolean tryPublishMemorySize() {
    int sizeBytes = machine.memory.getSizeBytes();
    if (sizeBytes > admittedBytes) {
      if (sizeBytes > GuestRuntime.MAX_MEMORY_BYTES
          || !memoryAdmission.test(getResidentBytes(sizeBytes))) {
        return false;
      }
      admittedBytes = sizeBytes;
    }
    space.put(HostContext.MEMORY_BYTES, sizeBytes);
    return true;
  }

  private int runGuest() {
    space.put(HostContext.FUEL, machine.horizon - machine.pc);
    int exitCode;
    try {
      exitCode =
          hasEntered
              ? (int) Stubs.RESUME.invokeExact(space.memory)
              : (int) Stubs.ENTER.invokeExact(space.memory);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    hasEntered = true;
    machine.pc = 0;
    machine.horizon = space.get(HostContext.FUEL);
    return exitCode;
  }

  /** The guest chooses {@code exitCode} and all operands, so nothing here may trust them. */
  private void executeExit(int exitCode) {
    CompiledModule current = requireNonNull(module);
    long word = EXIT_OPERANDS | (char) exitCode;
    operandWord[0] = FURTHER_OPERANDS;
    switch (Instruction.getOp(word)) {
      case Op.CALL_HOST -> {
        checkExit(getD(word) < HOST_FUNCTION_COUNT);
        HostCalls.execute(machine, current, word, host);
      }
      case Op.CALL_WASI -> {
        checkExit(getD(word) < WASI_FUNCTION_COUNT);
        wasi.execute(word, host);
      }
      case Op.MEMORY_SIZE, Op.MEMORY_GROW -> BulkMemory.execute(machine, current, word);
      case Op.MEMORY_INIT -> initializeMemory(current, word);
      case Op.RARE_NUMERIC -> evaluateRareNumeric(getD(word));
      case Op.MEMORY_COPY -> {
        long length = getGuestOperand(RDX);
        long source = accessRange(getGuestOperand(RSI), length);
        UNSAFE.copyMemory(source, accessRange(getGuestOperand(RDI), length), length);
      }
      case Op.MEMORY_FILL -> {
        long length = getGuestOperand(RDX);
        UNSAFE.setMemory(
            accessRange(getGuestOperand(RDI), length), length, (byte) getGuestOperand(RSI));
      }
      case Stubs.MISSED_BLOCK -> accessRange(getGuestOperand(RAX), 1);
      default -> checkExit(false);
    }
    endHostCall();
  }

  /** A pending call has been charged more than a slice, and keeps its ranges for the next. */
  private void endHostCall() {
    if (!wasi.isPending()) {
      memory.endHostCall(machine.memory.getBytes());
    }
  }

  /** The last globals are the lengths of the passive segments, which are 0 once dropped. */
  private void initializeMemory(CompiledModule current, long word) {
    byte[][] segments = current.dataSegments();
    int index = (int) machine.getRegister(FIRST_LOCAL + 3);
    checkExit(index >= 0 && index < segments.length);
    operandWord[0] = index;
    if (machine.globals.length < current.globals().length) {
      machine.globals = new long[current.globals().length];
    }
    int slot = current.globals().length - segments.length + index;
    machine.globals[slot] = space.get(ContextLayout.getGlobalOffset(slot));
    checkExit(machine.globals[slot] <= segments[index].length);
    BulkMemory.execute(machine, current, word);
  }

  private void evaluateRareNumeric(int opcode) {
    long first = machine.getRegister(FIRST_LOCAL);
    long second = machine.getRegister(FIRST_LOCAL + 1);
    try {
      machine.setRegister(RESULT_REGISTER, RareNumerics.evaluate(opcode, first, second));
    } catch (IllegalArgumentException _) {
      checkExit(false);
    }
  }

  /** Falls back from an exit that correct code never takes. */
  private static void checkExit(boolean isValid) {
    if (!isValid) {
      throw new Trap("the exit's code or operands are invalid");
    }
  }

  /**
   * Checks, maps and charges for a range as {@link Machine#mapMemory} does, and returns its
   * address.
   */
  private long accessRange(long address, long length) {
    machine.memory.checkBounds(address, length);
    machine.chargeBytes(length + (long) memory.mapRange(address, length) * BLOCK_BYTES);
    return space.memory + address;
  }

  private long getGuestRegister(int register) {
    return space.get(HostContext.getRegisterOffset(register));
  }

  private long getGuestOperand(int register) {
    return Integer.toUnsignedLong((int) getGuestRegister(register));
  }
}
