package dev.pawl.sandbox.verifier;

import dev.pawl.sandbox.verifier.Block.Edge;
import dev.pawl.sandbox.verifier.MachineCode.Stub;
import dev.pawl.sandbox.verifier.Operation.Access;
import dev.pawl.sandbox.verifier.Operation.Branch;
import dev.pawl.sandbox.verifier.Operation.CallFunction;
import dev.pawl.sandbox.verifier.Operation.CallStub;
import dev.pawl.sandbox.verifier.Operation.Charge;
import dev.pawl.sandbox.verifier.Operation.CheckStack;
import dev.pawl.sandbox.verifier.Operation.Copy;
import dev.pawl.sandbox.verifier.Operation.EndOfCode;
import dev.pawl.sandbox.verifier.Operation.Jump;
import dev.pawl.sandbox.verifier.Operation.ReadSlot;
import dev.pawl.sandbox.verifier.Operation.ResizeFrame;
import dev.pawl.sandbox.verifier.Operation.Return;
import dev.pawl.sandbox.verifier.Operation.Write;
import dev.pawl.sandbox.verifier.Operation.WriteConstant;
import dev.pawl.sandbox.verifier.Operation.WriteLowBits;
import dev.pawl.sandbox.verifier.VerificationException.Rule;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Proves a function's accesses, frame and callee-saved registers by forward data-flow analysis. A
 * block is checked again whenever its entry state loses a fact, so its last check holds on all
 * paths.
 */
final class StateAnalysis {
  private static final long NO_CONSTANT = -1;

  private final Program program;
  private final List<Block> blocks;
  private final WorkLimit workLimit;
  private final @Nullable MachineState[] entryStates;
  private final BitSet pendingBlocks = new BitSet();

  /** The constants in rax and rcx, which are the arguments of {@link Stub#TOUCH}. */
  private final long[] constants = new long[2];

  private MachineState state;
  private int offset;

  StateAnalysis(Program program, List<Block> blocks, WorkLimit workLimit) {
    this.program = program;
    this.blocks = blocks;
    this.workLimit = workLimit;
    entryStates = new MachineState[blocks.size()];
    state = new MachineState(workLimit);
  }

  void check() {
    workLimit.startFunction();
    entryStates[0] = state;
    pendingBlocks.set(0);
    // Whole sweeps collect all of a loop's back edges before its header is checked again.
    while (!pendingBlocks.isEmpty()) {
      workLimit.spend(blocks.size() / Long.SIZE);
      for (int i = pendingBlocks.nextSetBit(0); i >= 0; i = pendingBlocks.nextSetBit(i + 1)) {
        pendingBlocks.clear(i);
        checkBlock(blocks.get(i));
      }
    }
  }

  private void checkBlock(Block block) {
    state = new MachineState(Objects.requireNonNull(entryStates[block.index]));
    constants[Location.RAX] = NO_CONSTANT;
    constants[Location.RCX] = NO_CONSTANT;
    for (int i = block.start; i < block.end; i++) {
      offset = program.getOffset(i);
      workLimit.spend(Location.REGISTER_COUNT);
      workLimit.check(offset);
      apply(program.getOperation(i));
    }
    Access checkedAccess =
        program.getOperation(block.end - 1) instanceof Branch branch
            ? branch.checkedAccess()
            : null;
    for (Edge edge : block.edges) {
      if (checkedAccess == null || !edge.isPassing()) {
        propagateState(edge.target());
      }
    }
    if (checkedAccess != null) {
      requireZeroExtended(checkedAccess.index());
      state.addRange(checkedAccess.index(), checkedAccess.start(), checkedAccess.end());
      for (Edge edge : block.edges) {
        if (edge.isPassing()) {
          propagateState(edge.target());
        }
      }
    }
  }

  private void propagateState(Block target) {
    workLimit.check(offset);
    MachineState entryState = entryStates[target.index];
    if (entryState == null) {
      entryStates[target.index] = new MachineState(state);
      pendingBlocks.set(target.index);
    } else {
      require(entryState.getSlotCount() == state.getSlotCount(), Rule.FRAME_SIZE);
      if (entryState.intersect(state)) {
        pendingBlocks.set(target.index);
      }
    }
  }

  private void apply(Operation operation) {
    switch (operation) {
      case Write(int location, Value value) -> write(location, value);
      case Copy(int destination, int source, int size) -> {
        requireInFrame(destination);
        state.copy(destination, source, size);
        setConstant(destination, NO_CONSTANT);
      }
      case ReadSlot(int location, int size) -> {
        requireInFrame(location);
        require(state.getValue(location).size() >= size, Rule.UNWRITTEN_SLOT);
      }
      case Access(int index, int start, int end) -> {
        requireZeroExtended(index);
        require(state.getRanges(index).contains(start, end), Rule.UNCHECKED_ACCESS);
      }
      case WriteConstant(int register, long constant) -> {
        write(register, constant >>> Integer.SIZE == 0 ? Value.ZERO_EXTENDED : Value.UNKNOWN);
        setConstant(register, constant);
      }
      case WriteLowBits(int register) ->
          write(
              register,
              state.getValue(register).isZeroExtended() ? Value.ZERO_EXTENDED : Value.UNKNOWN);
      case CallStub(Stub stub) -> callStub(stub);
      case CallFunction _ -> {
        require(state.isStackChecked(), Rule.STACK_CHECK);
        discardCallerSaved();
      }
      case ResizeFrame(int addedCount) -> {
        int slotCount = state.getSlotCount() + addedCount;
        require(
            slotCount >= 0 && slotCount <= Location.MAX_FRAME_BYTES / Location.SLOT_BYTES,
            Rule.FRAME_SIZE);
        state.resizeFrame(slotCount);
      }
      case CheckStack _ -> state.setStackChecked();
      case Return _ -> checkReturn();
      case Charge _, Jump _, Branch _, EndOfCode _ -> {}
    }
  }

  private void callStub(Stub stub) {
    long request = constants[Location.RCX];
    if (stub == Stub.TOUCH && request >>> 16 <= Location.MAX_DISPLACEMENT) {
      int start = (int) (request >>> 16);
      int end = start + (int) (request & 0xFF);
      state.addRange(Location.RAX, start, end);
      if (constants[Location.RAX] == 0) {
        state.addRange(Location.NONE, start, end);
      }
    }
    if (stub == Stub.COPY || stub == Stub.FILL) {
      discardCallerSaved();
    } else {
      write(Location.RCX, Value.UNKNOWN);
    }
  }

  private void checkReturn() {
    require(state.getSlotCount() == 0, Rule.FRAME_SIZE);
    for (int i = Location.FIRST_CALLEE_SAVED; i <= Location.LAST_CALLEE_SAVED; i++) {
      require(state.getValue(i).savedRegister() == i, Rule.CALLEE_SAVED);
    }
  }

  private void discardCallerSaved() {
    for (int register = 0; register < Location.FIRST_CALLEE_SAVED; register++) {
      write(register, Value.UNKNOWN);
    }
  }

  private void write(int location, Value value) {
    requireInFrame(location);
    state.write(location, value);
    setConstant(location, NO_CONSTANT);
  }

  private void setConstant(int location, long constant) {
    if (location < constants.length) {
      constants[location] = constant;
    }
  }

  private void requireInFrame(int location) {
    require(location < Location.FIRST_SLOT + state.getSlotCount(), Rule.SLOT_OUTSIDE_FRAME);
  }

  private void requireZeroExtended(int index) {
    require(
        index == Location.NONE || state.getValue(index).isZeroExtended(), Rule.UNEXTENDED_INDEX);
  }

  private void require(boolean isSatisfied, Rule rule) {
    if (!isSatisfied) {
      throw new VerificationException(rule, offset);
    }
  }
}
