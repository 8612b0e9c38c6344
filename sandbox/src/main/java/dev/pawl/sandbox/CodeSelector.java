package dev.pawl.sandbox;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the code to translate: what the most samples ran, within bounds on the bytecode. */
final class CodeSelector {
  /** The JVM's limit is 65,535. */
  private static final int MAX_METHOD_BYTES = 64_000;

  private static final int MAX_METHOD_INSTRUCTION_COUNT = 2_500;

  private static final int MAX_CLASS_BYTES = 1 << 20;
  private static final int MAX_DECODED_WORDS = 1 << 18;

  /** An instruction adds up to eight entries to the constant pool, but most are shared. */
  private static final int MAX_INSTRUCTION_COUNT = 24_000;

  /** The instructions of {@code function} to translate, in ascending order. */
  record Selection(DecodedFunction function, List<DecodedInstruction> instructions, int byteCount) {
    /** Returns an upper bound on the fuel of entering the function and running each once. */
    int getMaxWords() {
      int wordCount = FunctionHeader.getSetupWords(function.code[function.entry]);
      for (DecodedInstruction instruction : instructions) {
        wordCount += 2;
        if (instruction.isCall()) {
          wordCount += Machine.getCallWords(Instruction.getD(instruction.word));
        } else if (Op.getAccessBytes(instruction.op) > 0) {
          wordCount += 2 * LinearMemory.BLOCK_BYTES / Machine.BYTES_PER_WORD;
        }
      }
      return wordCount;
    }
  }

  private CodeSelector() {}

  static List<Selection> selectCode(CompiledModule module, int[] sampleCounts) {
    List<Selection> selections = new ArrayList<>();
    int decodedWordCount = 0;
    int instructionCount = 0;
    long classBytes = 0;
    int dispatchBytes = 0;
    for (int index : listSampledFunctions(module, sampleCounts)) {
      decodedWordCount += module.getFunctionEnd(index) - module.getFunctionEntry(index);
      if (decodedWordCount > MAX_DECODED_WORDS) {
        break;
      }
      DecodedFunction function = DecodedFunction.decode(module, index);
      if (function == null) {
        continue;
      }
      Selection selection = selectInstructions(function, sampleCounts);
      instructionCount += selection.instructions.size();
      classBytes += selection.byteCount;
      dispatchBytes += 11 + 7 * function.getParameterCount();
      if (instructionCount > MAX_INSTRUCTION_COUNT
          || classBytes > MAX_CLASS_BYTES
          || dispatchBytes > MAX_METHOD_BYTES) {
        break;
      }
      selections.add(selection);
    }
    return selections;
  }

  /** Returns the indexes of the functions that ran, the most frequent first. */
  private static List<Integer> listSampledFunctions(CompiledModule module, int[] sampleCounts) {
    return IntStream.range(0, module.functionTypeIds().length)
        .filter(index -> sampleCounts[module.getFunctionEntry(index)] > 0)
        .boxed()
        .sorted(comparingInt(index -> -sampleCounts[module.getFunctionEntry(index)]))
        .toList();
  }

  private static Selection selectInstructions(DecodedFunction function, int[] sampleCounts) {
    List<DecodedInstruction> ranking =
        function.instructions.stream()
            .filter(instruction -> sampleCounts[instruction.pc] > 0)
            .sorted(comparingInt(instruction -> -sampleCounts[instruction.pc]))
            .toList();
    for (int count = Math.min(ranking.size(), MAX_METHOD_INSTRUCTION_COUNT);
        ;
        count = count * 9 / 10) {
      List<DecodedInstruction> instructions =
          ranking.stream()
              .limit(count)
              .sorted(comparingInt(instruction -> instruction.pc))
              .toList();
      int byteCount = ModuleTranslator.measureMethod(function, instructions);
      if (byteCount <= MAX_METHOD_BYTES || count == 0) {
        return new Selection(function, instructions, byteCount);
      }
    }
  }
}
