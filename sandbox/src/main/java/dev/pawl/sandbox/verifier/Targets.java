package dev.pawl.sandbox.verifier;

import dev.pawl.sandbox.verifier.MachineCode.Stub;
import dev.pawl.sandbox.verifier.VerificationException.Rule;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Classifies the addresses that jumps, calls and tables name. */
final class Targets {
  /** A table of {@code entryCount} entries that starts at {@code address}. */
  record Table(long address, long entryCount) {}

  private final MachineCode code;
  private final InstructionWindow window;
  private final WorkLimit workLimit;
  private final long fallbackAddress;
  private final Map<Long, Stub> stubsByAddress = new HashMap<>();
  private final BitSet functionOffsets = new BitSet();
  private final Set<Table> checkedCallTables = new HashSet<>();

  Targets(MachineCode code, InstructionWindow window, WorkLimit workLimit) {
    this.code = code;
    this.window = window;
    this.workLimit = workLimit;
    fallbackAddress = Objects.requireNonNull(code.stubAddresses().get(Stub.FALLBACK));
    code.stubAddresses().forEach((stub, address) -> stubsByAddress.put(address, stub));
    for (int offset : code.functionOffsets()) {
      if (offset < 0 || offset >= code.bytes().length) {
        throw new VerificationException(Rule.TARGET, offset);
      }
      functionOffsets.set(offset);
    }
  }

  @Nullable Stub findStub(long address) {
    return stubsByAddress.get(address);
  }

  /** Returns the offset of {@code address} in the code, or {@link Operation#FALLBACK_TARGET}. */
  int getJumpTarget(long address) {
    return address == fallbackAddress ? Operation.FALLBACK_TARGET : getOffset(address);
  }

  void checkFunction(long address) {
    if (!functionOffsets.get(getOffset(address))) {
      throw window.createException(Rule.TARGET);
    }
  }

  /** Returns the distinct offsets that {@code table} names, without the fallback stub. */
  int[] readTable(Table table) {
    long start = table.address() - code.address();
    if (start < 0 || start > code.firstInstructionOffset() - Integer.BYTES * table.entryCount()) {
      throw window.createException(Rule.TARGET);
    }
    workLimit.spend(Integer.SIZE * table.entryCount());
    workLimit.check(window.getOffset());
    ByteBuffer entries = ByteBuffer.wrap(code.bytes()).order(ByteOrder.LITTLE_ENDIAN);
    entries.position((int) start);
    int[] offsets = new int[(int) table.entryCount()];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = getJumpTarget(table.address() + entries.getInt());
    }
    return Arrays.stream(offsets)
        .filter(offset -> offset != Operation.FALLBACK_TARGET)
        .distinct()
        .toArray();
  }

  void checkCallTable(Table table) {
    if (checkedCallTables.add(table)) {
      for (int offset : readTable(table)) {
        checkFunction(code.address() + offset);
      }
    }
  }

  private int getOffset(long address) {
    long offset = address - code.address();
    if (offset < 0 || offset >= code.bytes().length) {
      throw window.createException(Rule.TARGET);
    }
    return (int) offset;
  }
}
