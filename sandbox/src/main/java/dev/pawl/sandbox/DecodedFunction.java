package dev.pawl.sandbox;

import static dev.pawl.sandbox.Instruction.FIRST_LOCAL;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A function's instructions, and the registers that are live before each of them. */
final class DecodedFunction {
  // These bound the time and the memory of the analysis.
  private static final int MAX_WORD_COUNT = 1 << 16;
  private static final int MAX_REGISTER_COUNT = 512;
  private static final int MAX_PASS_COUNT = 32;

  /** A JVM method has at most 255 parameter slots, and a register takes two. */
  private static final int MAX_PARAMETER_COUNT = 64;

  final long[] code;
  final int index;
  final int entry;
  final List<DecodedInstruction> instructions = new ArrayList<>();
  private final BitSet[] liveRegisters;
  private int registerCount;

  private DecodedFunction(CompiledModule module, int index) {
    this.index = index;
    code = module.code();
    entry = module.getFunctionEntry(index);
    liveRegisters = new BitSet[module.getFunctionEnd(index) - entry];
    registerCount = FIRST_LOCAL + FunctionHeader.getLocalCount(code[entry]);
    for (int pc = getFirstPc(); pc < module.getFunctionEnd(index); ) {
      DecodedInstruction instruction = new DecodedInstruction(code, entry, pc);
      instructions.add(instruction);
      liveRegisters[pc - entry] = new BitSet();
      Stream.concat(instruction.inputs.stream(), instruction.outputs.stream())
          .forEach(register -> registerCount = Math.max(registerCount, register + 1));
      if (instruction.isCall()) {
        registerCount = Math.max(registerCount, Instruction.getB(instruction.word));
      }
      pc = instruction.nextPc;
    }
  }

  /** Returns null if the function exceeds a limit. */
  static @Nullable DecodedFunction decode(CompiledModule module, int index) {
    int entry = module.getFunctionEntry(index);
    if (module.getFunctionEnd(index) - entry > MAX_WORD_COUNT
        || FunctionHeader.getParameterCount(module.code()[entry]) > MAX_PARAMETER_COUNT) {
      return null;
    }
    DecodedFunction function = new DecodedFunction(module, index);
    if (function.registerCount > MAX_REGISTER_COUNT) {
      return null;
    }
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      if (!function.propagateLiveness()) {
        return function;
      }
    }
    return null;
  }

  int getFirstPc() {
    return FunctionHeader.getFirstPc(code, entry);
  }

  int getParameterCount() {
    return FunctionHeader.getParameterCount(code[entry]);
  }

  /** Returns an upper bound on the distance from this function's frame to that of a callee. */
  int getFrameBytes() {
    return registerCount * Long.BYTES;
  }

  /** Returns the registers, other than constants, whose values before {@code pc} may be read. */
  BitSet getLiveRegisters(int pc) {
    return liveRegisters[pc - entry];
  }

  /** Makes one backward pass, and returns whether it changed anything. */
  private boolean propagateLiveness() {
    boolean hasChanged = false;
    for (DecodedInstruction instruction : instructions.reversed()) {
      BitSet live = new BitSet();
      if (instruction.canFallThrough()) {
        live.or(getLiveRegisters(instruction.nextPc));
      }
      instruction.jumpTargets.forEach(target -> live.or(getLiveRegisters(target)));
      instruction.outputs.forEach(live::clear);
      instruction.inputs.forEach(live::set);
      live.clear(0, FIRST_LOCAL);
      hasChanged |= !live.equals(getLiveRegisters(instruction.pc));
      liveRegisters[instruction.pc - entry] = live;
    }
    return hasChanged;
  }
}
