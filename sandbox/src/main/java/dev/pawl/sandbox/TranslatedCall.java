package dev.pawl.sandbox;

import static dev.pawl.sandbox.Instruction.FIRST_LOCAL;
import static dev.pawl.sandbox.ModuleDefinition.ABSENT;

import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Runs the translated functions of one slice of a callback, and is their link to the {@link
 * Machine}.
 *
 * <p>Translated code neither suspends nor runs out of fuel. At its horizon, or at an instruction
 * that was not translated, it <em>exits</em>: each of its JVM frames saves its live registers and
 * returns, and the interpreter continues from the state that it would have reached by itself. The
 * horizon is at least {@link Translation#maxUncheckedWords} before the end of the callback's fuel.
 */
final class TranslatedCall {
  static final ClassDesc TYPE = ClassDesc.of(TranslatedCall.class.getName());

  /** Bounds the use of the thread's stack, where a frame takes at most twice its budget. */
  private static final int MAX_STACK_BUDGET = 128 << 10;

  /** Keeps a horizon within an int. */
  static final int MAX_WORDS = 1 << 28;

  /** A horizon or a count of remaining words that fails every check. */
  private static final int EXHAUSTED = -(1 << 30);

  private static final int MIN_FRAME_BYTES = FIRST_LOCAL * Long.BYTES;

  private final Machine machine;
  private final CompiledModule module;
  private final Translation translation;
  private final LongConsumer interpreter;
  private final SavedFrames savedFrames;
  private final long minRemainingWords;
  private final List<Integer> trappedEntries = new ArrayList<>();

  /** The machine's horizon minus that of the translated code. */
  private long withheldWords;

  // Translated code uses these fields, and all methods but runFunction.
  final long[] globals;
  byte[] memoryBytes;
  boolean[] mappedFlags;
  long memorySize;

  /** The fuel that the last function to return has left. */
  int remainingWords;

  /**
   * Creates the link for a slice that is starting.
   *
   * @param maxWords after this much fuel, the rest of the slice is interpreted
   * @param interpreter executes a word that has no effect on the flow of control
   */
  TranslatedCall(
      Machine machine,
      CompiledModule module,
      Translation translation,
      int maxWords,
      SavedFrames savedFrames,
      LongConsumer interpreter) {
    this.machine = machine;
    this.module = module;
    this.translation = translation;
    this.savedFrames = savedFrames;
    this.interpreter = interpreter;
    minRemainingWords =
        Math.max(machine.getRemainingWords() - maxWords, translation.maxUncheckedWords());
    globals = machine.globals;
    memoryBytes = machine.memory.getBytes();
    mappedFlags = machine.memory.getMappedFlags();
  }

  /**
   * Advances the machine, which has just entered {@code function}, to that function's return or to
   * an exit. Does nothing if the function is not translated or too little fuel remains.
   */
  void runFunction(int function) {
    int methodIndex = translation.methodIndexes()[function];
    long sliceWords = machine.horizon - machine.pc;
    long wordCount = Math.min(sliceWords, machine.getRemainingWords() - minRemainingWords);
    if (methodIndex == ABSENT || wordCount < 0) {
      return;
    }
    withheldWords = sliceWords - wordCount;
    memoryBytes = machine.memory.getBytes();
    mappedFlags = machine.memory.getMappedFlags();
    memorySize = machine.memory.getSizeBytes();
    long frame = machine.frame;
    long result =
        invokeMethod(methodIndex, machine.code[module.getFunctionEntry(function)], (int) wordCount);
    machine.frame = frame;
    if (savedFrames.isEmpty()) {
      // Every function ends in a RETURN, which the interpreter now executes in place of the real
      // one.
      machine.pc = module.getFunctionEnd(function) - 1;
      machine.horizon = withheldWords + remainingWords + machine.pc + 1;
      machine.setRegister(Instruction.getB(machine.code[machine.pc]), result);
    } else {
      savedFrames.restoreFrames(machine);
    }
  }

  private long invokeMethod(int methodIndex, long header, int wordCount) {
    // Within this budget, a call can exceed neither the depth limit nor the size of the stack.
    long stackBudget =
        Math.min(
            machine.getFreeStackBytes(),
            Math.min(
                (Machine.MAX_CALL_DEPTH - machine.callDepth) * MIN_FRAME_BYTES, MAX_STACK_BUDGET));
    // All translated functions pass operands through one frame, which must not overlap the
    // caller's.
    long arguments = machine.frame + MIN_FRAME_BYTES;
    machine.frame = arguments;
    Machine.UNSAFE.copyMemory(
        arguments, arguments + MIN_FRAME_BYTES, FunctionHeader.getParameterCount(header) * 8L);
    try {
      // The method charges for its setup, which the interpreter has done too.
      int refundedWords = wordCount + FunctionHeader.getSetupWords(header);
      return translation.dispatcher().invoke(this, refundedWords, (int) stackBudget, methodIndex);
    } catch (Trap trap) {
      for (int entry : trappedEntries.subList(1, trappedEntries.size()).reversed()) {
        machine.callPcs[machine.callDepth++] = entry;
      }
      throw trap;
    }
  }

  long getRegister(int register) {
    return machine.getRegister(register);
  }

  void setRegister(int register, long value) {
    machine.setRegister(register, value);
  }

  /** Returns the method index of an indirect call's callee, or {@code ABSENT} for an exit. */
  int findCallee(long target, int elementIndex) {
    int function = module.findIndirectCallee(target, elementIndex);
    return function == ABSENT ? ABSENT : translation.methodIndexes()[function];
  }

  /** Maps the memory of the access at {@code pc}, or traps. Returns the new horizon. */
  int mapMemory(int horizon, int pc, long address) {
    long word = machine.code[pc];
    setPosition(horizon, pc + 1);
    machine.mapMemory(
        address + Instruction.getImmediate(word), Op.getAccessBytes(Instruction.getOp(word)));
    return (int) (machine.horizon - withheldWords);
  }

  /** Executes the word at {@code pc}, whose operands have been set. Returns the new horizon. */
  @SuppressWarnings("ReferenceEquality") // Growth may replace the array.
  int interpretWord(int horizon, int pc) {
    setPosition(horizon, pc + 1);
    interpreter.accept(machine.code[pc]);
    memorySize = machine.memory.getSizeBytes();
    if (machine.memory.getBytes() != memoryBytes) {
      withheldWords = machine.horizon - EXHAUSTED;
    }
    return (int) (machine.horizon - withheldWords);
  }

  void saveValues(long first, long second, long third, long fourth) {
    savedFrames.addValues(first, second, third, fourth);
  }

  /** Ends a function's exit, and makes its caller exit too. */
  void saveFrame(int exitIndex, int horizon) {
    Translation.Exit exit = translation.exits().get(exitIndex);
    if (savedFrames.isEmpty()) {
      setPosition(horizon, exit.pc());
    }
    savedFrames.addFrame(exit);
    remainingWords = EXHAUSTED;
  }

  /** Notes that a trap is passing through the function at {@code entry}. */
  void onTrap(int entry) {
    trappedEntries.add(entry);
  }

  private void setPosition(int horizon, int pc) {
    machine.horizon = withheldWords + horizon;
    machine.pc = pc;
  }
}
