package dev.pawl.sandbox.verifier;

import dev.pawl.sandbox.verifier.VerificationException.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The operations of all instructions, in the order of the code. */
final class Program {
  private static final int NO_TARGET = -1;

  private final List<Operation> operations = new ArrayList<>();

  /** For each offset at which a jump may arrive, the index of the next operation. */
  private final int[] indexesByOffset;

  private int[] offsetsByIndex = new int[64];
  private int currentOffset;

  Program(int codeLength) {
    indexesByOffset = new int[codeLength];
    Arrays.fill(indexesByOffset, NO_TARGET);
  }

  /** Starts an instruction or a fixed sequence. Jumps may arrive only at such a start. */
  void startInstruction(int offset) {
    currentOffset = offset;
    indexesByOffset[offset] = operations.size();
  }

  void add(Operation operation) {
    if (operations.size() == offsetsByIndex.length) {
      offsetsByIndex = Arrays.copyOf(offsetsByIndex, 2 * offsetsByIndex.length);
    }
    offsetsByIndex[operations.size()] = currentOffset;
    operations.add(operation);
  }

  int getOperationCount() {
    return operations.size();
  }

  Operation getOperation(int index) {
    return operations.get(index);
  }

  int getOffset(int index) {
    return offsetsByIndex[index];
  }

  /** Returns the index of the operation that a jump from {@code sourceOffset} reaches. */
  int resolveTarget(int targetOffset, int sourceOffset) {
    if (targetOffset < 0
        || targetOffset >= indexesByOffset.length
        || indexesByOffset[targetOffset] == NO_TARGET) {
      throw new VerificationException(Rule.TARGET, sourceOffset);
    }
    return indexesByOffset[targetOffset];
  }
}
