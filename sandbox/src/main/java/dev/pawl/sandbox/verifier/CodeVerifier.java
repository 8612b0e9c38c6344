package dev.pawl.sandbox.verifier;

import dev.pawl.sandbox.verifier.MachineCode.Stub;
import dev.pawl.sandbox.verifier.VerificationException.Rule;
import java.util.List;

/**
 * Proves that machine code follows the code contract. {@link InstructionTranslator} checks what one
 * instruction shows, and reduces the code to {@link Operation}s. {@link FuelAnalysis} and {@link
 * StateAnalysis} then check every path of each function.
 */
public final class CodeVerifier {
  private static final int MAX_CONTEXT_SLOT_COUNT = 8192;

  private CodeVerifier() {}

  /**
   * Returns if {@code code} is safe to run, in time and memory linear in its length.
   *
   * @throws VerificationException if it breaks the contract, or exceeds the work limit
   */
  public static void verify(MachineCode code) {
    checkLayout(code);
    WorkLimit workLimit = new WorkLimit(code.bytes().length);
    Program program = new InstructionTranslator(code, workLimit).translate();
    FlowGraph graph = new FlowGraph(program, code.functionOffsets());
    for (int functionOffset : code.functionOffsets()) {
      List<Block> blocks = graph.findBlocks(functionOffset);
      if (!blocks.isEmpty()) {
        new FuelAnalysis(program, blocks).check();
        new StateAnalysis(program, blocks, workLimit).check();
      }
    }
  }

  private static void checkLayout(MachineCode code) {
    int length = code.bytes().length;
    boolean isValid =
        code.firstInstructionOffset() >= 0
            && code.firstInstructionOffset() <= length
            && code.contextSlotCount() >= 0
            && code.contextSlotCount() <= MAX_CONTEXT_SLOT_COUNT
            && code.stubAddresses().values().stream().distinct().count() == Stub.values().length
            && code.stubAddresses().values().stream()
                .allMatch(address -> Long.compareUnsigned(address - code.address(), length) >= 0);
    if (!isValid) {
      throw new VerificationException(Rule.LAYOUT, 0);
    }
  }
}
