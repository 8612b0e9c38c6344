package dev.pawl.sandbox.interpreter;

import static dev.pawl.sandbox.code.Instruction.FIRST_LOCAL;
import static dev.pawl.sandbox.code.Instruction.getA;
import static dev.pawl.sandbox.code.Instruction.getB;
import static dev.pawl.sandbox.code.Instruction.getC;
import static dev.pawl.sandbox.code.Instruction.getD;
import static dev.pawl.sandbox.decode.ModuleDefinition.ABSENT;
import static dev.pawl.sandbox.machine.Machine.UNSAFE;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.code.FunctionHeader;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.decode.FunctionNames;
import dev.pawl.sandbox.machine.Machine;
import dev.pawl.sandbox.wasi.WasiCalls;
import java.lang.foreign.Arena;
import java.lang.ref.Reference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Runs callbacks on one thread: drives {@link DispatchLoop} and executes what it leaves. */
public final class Interpreter implements GuestExecutor {
  private static final int ARGUMENTS_PER_WORD = 4;

  private record Suspension(CompiledModule module, @Nullable GuestHost host) {}

  private final Machine machine;
  private final WasiCalls wasi;
  private final CodePrefetcher prefetcher = new CodePrefetcher();

  private @Nullable ProfileRecorder recorder;
  private long fuelLimit;
  private long fuelUsed;
  private @Nullable Trap trap;
  private @Nullable Suspension suspension;

  /** The value stack is allocated in {@code arena}. */
  public Interpreter(Arena arena) {
    machine = new Machine(arena);
    wasi = new WasiCalls(machine);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The same array is already in the cache.
  public boolean start(
      GuestModule module,
      Callback callback,
      int argument,
      long fuelLimit,
      long sliceFuel,
      GuestHost host) {
    CompiledModule compiled = (CompiledModule) module;
    int entry = compiled.getEntry(callback);
    if (entry == ABSENT) {
      fuelUsed = 0;
      trap = null;
      suspension = null;
      return true;
    }

    if (compiled.code() != machine.code) {
      prefetcher.prefetchCode(compiled);
    }
    prefetcher.onStart(compiled, callback);
    reset(compiled);
    setArgument(0, argument);
    prepareCall(entry, fuelLimit);
    return runSlice(compiled, host, sliceFuel);
  }

  @Override
  public boolean resume(long sliceFuel) {
    if (suspension == null) {
      throw new IllegalStateException("no callback is suspended");
    }
    return runSlice(suspension.module, suspension.host, sliceFuel);
  }

  @Override
  public @Nullable Trap getTrap() {
    return trap;
  }

  @Override
  public long getFuelUsed() {
    return fuelUsed;
  }

  @Override
  public long getMemoryBytes() {
    return machine.memory.getHeapBytes();
  }

  /** Sets what receives the words that later slices run, which makes them a few times slower. */
  public void setRecorder(@Nullable ProfileRecorder recorder) {
    this.recorder = recorder;
  }

  /** Another tier may use the machine between callbacks. */
  public Machine getMachine() {
    return machine;
  }

  /** Returns {@code module} with the current memory and globals as its initial state. */
  public CompiledModule captureInitialState(CompiledModule module) {
    return module.withInitialState(
        Arrays.copyOf(machine.globals, module.globals().length), machine.memory);
  }

  /** Restores the module's initial memory and globals. */
  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a write barrier.
  public void reset(CompiledModule module) {
    long[] globals = module.globals();
    if (globals.length > machine.globals.length) {
      machine.globals = new long[globals.length];
    }
    System.arraycopy(globals, 0, machine.globals, 0, globals.length);
    if (machine.code != module.code()) {
      machine.code = module.code();
    }
    machine.memory.reset(module.image(), module.initialPages());
    machine.frame = machine.getStackAddress();
  }

  /** Sets a parameter of the next {@link #invoke}. */
  public void setArgument(int index, long value) {
    UNSAFE.putLong(machine.getStackAddress() + (FIRST_LOCAL + index) * 8L, value);
  }

  /** Returns a result of the last {@link #invoke}. */
  public long getResult(int index) {
    return machine.getRegister(getB(machine.code[machine.pc - 1]) + index);
  }

  /** Runs the function at {@code entry} on the current memory and globals. */
  public @Nullable Trap invoke(
      CompiledModule module, int entry, long fuelLimit, @Nullable GuestHost host) {
    prepareCall(entry, fuelLimit);
    runSlice(module, host, fuelLimit);
    return trap;
  }

  private void prepareCall(int entry, long fuelLimit) {
    this.fuelLimit = fuelLimit;
    machine.pc = entry;
    machine.horizon = entry;
    machine.reservedWords = Machine.getLimitWords(fuelLimit);
    machine.frame = machine.getStackAddress();
    machine.callDepth = 0;
    wasi.reset();
    trap = null;
    suspension = null;
  }

  private boolean runSlice(CompiledModule module, @Nullable GuestHost host, long sliceFuel) {
    machine.startSlice(sliceFuel);
    boolean hasEnded = true;
    try {
      if (suspension == null) {
        int entry = machine.pc;
        machine.chargeBytes((long) module.globals().length * Long.BYTES);
        enterFunction(entry);
      }
      hasEnded = wasi.isPending() ? resumeWasiCall() : execute(module, host);
    } catch (Trap e) {
      trap = e;
    } finally {
      Reference.reachabilityFence(machine); // It owns the off-heap stack.
    }
    suspension = hasEnded ? null : new Suspension(module, host);
    if (machine.getRemainingWords() < 0) {
      fuelUsed = fuelLimit;
      trap = new Trap("out of fuel: the limit is " + fuelLimit + " for one callback");
    } else {
      fuelUsed =
          (Machine.getLimitWords(fuelLimit) - machine.getRemainingWords()) * Machine.FUEL_PER_WORD;
    }
    if (hasEnded) {
      wasi.flushLines(host);
      trap = trap == null ? null : new Trap(trap.getMessage() + describeTrapContext(module));
    }
    return hasEnded;
  }

  /** Such a call has been charged more than a slice, so {@link #execute} has stopped after it. */
  private boolean resumeWasiCall() {
    wasi.resume();
    return false;
  }

  /** Returns the text that follows the reason of the last trap. */
  public String describeTrapContext(CompiledModule module) {
    String errorText = wasi.getErrorText();
    FunctionNames names = module.functionNames();
    String callStack =
        names == null
            ? null
            : CallStack.describe(module, names, machine.pc - 1, machine.callPcs, machine.callDepth);
    return (errorText.isEmpty() ? "" : "; standard error: " + errorText)
        + (callStack == null ? "" : "; call stack: " + callStack);
  }

  /** Returns true when the callback returns, or false at the end of the slice. */
  private boolean execute(CompiledModule module, @Nullable GuestHost host) {
    do {
      if (recorder != null || prefetcher.isSampling()) {
        runObservedBlock();
      } else {
        DispatchLoop.run(machine);
      }
      long word = machine.code[machine.pc - 1];
      int op = Instruction.getOp(word);
      // Neither has a visible effect, so a later check of the fuel gives the same result.
      if (op == Op.CALL) {
        callFunction(word, (int) machine.code[machine.pc]);
        continue;
      }
      if (op == Op.RETURN && machine.callDepth > 0) {
        returnToCaller(word);
        continue;
      }
      machine.charge(0);
      switch (op) {
        case Op.CALL_INDIRECT -> callFunction(word, resolveIndirectCall(module, word));
        case Op.RETURN -> {
          prefetcher.finishSample();
          return true;
        }
        default -> executeWord(module, word, host);
      }
    } while (machine.pc <= machine.horizon);
    machine.charge(0);
    return false;
  }

  /** Runs the dispatch loop with no fuel, so that it stops at the next taken jump. */
  private void runObservedBlock() {
    int startPc = machine.pc;
    long hiddenWords = machine.horizon - startPc;
    machine.horizon -= hiddenWords;
    DispatchLoop.run(machine);
    machine.horizon += hiddenWords;
    if (recorder != null) {
      recorder.addRun(startPc, machine.pc);
    }
    if (prefetcher.isSampling()) {
      prefetcher.addBlockToSample(machine, startPc);
    }
  }

  /** Executes any word that {@link DispatchLoop} leaves, except a guest's call or return. */
  private void executeWord(CompiledModule module, long word, @Nullable GuestHost host) {
    switch (Instruction.getOp(word)) {
      case Op.CALL_HOST -> HostCalls.execute(machine, module, word, host);
      case Op.CALL_WASI -> wasi.execute(word, host);
      case Op.MEMORY_SIZE, Op.MEMORY_GROW, Op.MEMORY_COPY, Op.MEMORY_FILL, Op.MEMORY_INIT ->
          BulkMemory.execute(machine, module, word);
      default -> executeRare(module, word);
    }
  }

  private void executeRare(CompiledModule module, long word) {
    int op = Instruction.getOp(word);
    long b = machine.getRegister(getB(word));
    long c = machine.getRegister(getC(word));
    int accessBytes = Op.getAccessBytes(op);
    if (accessBytes > 0) {
      long index = Op.isIndexed(op) ? machine.getRegister(getD(word)) : 0;
      long address = Integer.toUnsignedLong((int) (b + index)) + Instruction.getImmediate(word);
      machine.memory.checkBounds(address, accessBytes);
      machine.mapMemory(address, module.level().chargesFirstTouchByStart() ? 1 : accessBytes);
      machine.pc--; // Retry the access.
    } else if (Op.isJump(op)) { // It was taken at the end of a slice.
      machine.jump(machine.pc + Instruction.getDistance(word));
    } else if (op == Op.RARE_NUMERIC) {
      machine.charge(RareNumerics.EXTRA_WORDS);
      machine.setRegister(getA(word), RareNumerics.evaluate(getD(word), b, c));
    } else if (op == Op.I32_FROM_F64 || op == Op.I64_FROM_F64) {
      throw RareNumerics.createTruncationTrap(Double.longBitsToDouble(b));
    } else if (op == Op.UNREACHABLE) {
      throw new Trap("unreachable instruction executed");
    } else { // Only a failed division remains.
      throw new Trap(c == 0 ? "integer divide by zero" : "integer overflow");
    }
  }

  /** Returns the index of the callee. */
  private int resolveIndirectCall(CompiledModule module, long word) {
    long target = machine.code[machine.pc];
    long index = Integer.toUnsignedLong((int) machine.getRegister(getC(word)));
    int function = module.findIndirectCallee(target, (int) index);
    if (function != ABSENT) {
      return function;
    }
    int[] table = module.tables()[(int) (target >>> 32)];
    if (index >= table.length) {
      throw new Trap("undefined element " + index + " in call_indirect");
    }
    if (table[(int) index] == ABSENT) {
      throw new Trap("uninitialized element " + index + " in call_indirect");
    }
    throw new Trap("indirect call type mismatch at element " + index);
  }

  private void callFunction(long word, int function) {
    long[] code = machine.code;
    long callerFrame = machine.frame;
    int argumentCount = getD(word);
    int pc = machine.pc;
    int entry = (int) code[function];
    machine.pushFrame(pc - 1, entry);
    long frame = machine.frame;
    // Whole words, since a loop of varying length is mispredicted. The surplus goes to locals that
    // are cleared next, or to temporaries.
    for (long i = 0; i < argumentCount; i += ARGUMENTS_PER_WORD) {
      long sources = code[++pc];
      long target = frame + (FIRST_LOCAL + i) * 8;
      UNSAFE.putLong(target, UNSAFE.getLong(callerFrame + (sources & 0xFFFF) * 8));
      UNSAFE.putLong(target + 8, UNSAFE.getLong(callerFrame + (sources >>> 16 & 0xFFFF) * 8));
      UNSAFE.putLong(target + 16, UNSAFE.getLong(callerFrame + (sources >>> 32 & 0xFFFF) * 8));
      UNSAFE.putLong(target + 24, UNSAFE.getLong(callerFrame + (sources >>> 48) * 8));
    }
    machine.horizon -= Machine.getCallWords(argumentCount);
    enterFunction(entry);
  }

  /** Initialises the constants and locals of the current frame, and jumps to the first word. */
  private void enterFunction(int entry) {
    long header = machine.code[entry];
    machine.jump(FunctionHeader.getFirstPc(machine.code, entry));
    machine.charge(Machine.getSetupWords(header));
    machine.loadConstants(entry);
    machine.clearRegisters(
        FIRST_LOCAL + FunctionHeader.getParameterCount(header),
        FIRST_LOCAL + FunctionHeader.getLocalCount(header));
    if (prefetcher.isSampling()) {
      prefetcher.addToSample(entry, machine.pc);
    }
  }

  private void returnToCaller(long word) {
    int callPc = machine.callPcs[--machine.callDepth];
    long call = machine.code[callPc];
    long results = machine.frame + getB(word) * 8L;
    int resultCount = getD(word);
    machine.frame = machine.callerFrames[machine.callDepth];
    if (resultCount == 1) {
      machine.setRegister(getA(call), UNSAFE.getLong(results));
    } else if (resultCount > 1) {
      UNSAFE.copyMemory(results, machine.frame + getA(call) * 8L, resultCount * 8L);
    }
    machine.horizon -= resultCount / 2;
    machine.jump(callPc + 2 + (getD(call) + 3) / 4);
  }
}
