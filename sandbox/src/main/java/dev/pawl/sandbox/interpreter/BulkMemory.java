package dev.pawl.sandbox.interpreter;

import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.machine.Machine;
import java.util.Arrays;

/** Executes the instructions that resize memory or work on ranges, on the executor's thread. */
public final class BulkMemory {
  /** New pages are initialised and charged for when touched; this is for the address space. */
  private static final int WORDS_PER_GROWN_PAGE = 16;

  public static final int BASE_WORDS = 4;

  private BulkMemory() {}

  public static void execute(Machine machine, CompiledModule module, long word) {
    int a = Instruction.getA(word);
    int first = (int) machine.getRegister(Instruction.getB(word));
    int second = (int) machine.getRegister(Instruction.getC(word));
    int length = (int) machine.getRegister(a);
    machine.charge(BASE_WORDS);
    switch (Instruction.getOp(word)) {
      case Op.MEMORY_SIZE -> machine.setRegister(a, machine.memory.getPageCount());
      case Op.MEMORY_GROW -> machine.setRegister(a, growMemory(machine, first, module.maxPages()));
      case Op.MEMORY_COPY -> {
        byte[] memory = machine.accessMemory(second, length);
        System.arraycopy(memory, second, machine.accessMemory(first, length), first, length);
      }
      case Op.MEMORY_FILL ->
          Arrays.fill(machine.accessMemory(first, length), first, first + length, (byte) second);
      default -> {
        int index = (int) machine.code[machine.pc++];
        byte[][] segments = module.dataSegments();
        long segmentBytes = machine.globals[module.globals().length - segments.length + index];
        if (Integer.toUnsignedLong(second) + Integer.toUnsignedLong(length) > segmentBytes) {
          throw new Trap("out of bounds memory access in data segment " + index);
        }
        System.arraycopy(
            segments[index], second, machine.accessMemory(first, length), first, length);
      }
    }
  }

  private static int growMemory(Machine machine, int addedPages, int maxPages) {
    int pageCount = machine.memory.getPageCount();
    if (addedPages < 0 || addedPages > maxPages - pageCount) {
      return -1;
    }
    machine.charge((long) addedPages * WORDS_PER_GROWN_PAGE);
    machine.memory.setPageCount(pageCount + addedPages);
    return pageCount;
  }
}
