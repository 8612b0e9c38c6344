package dev.pawl.sandbox.verifier;

import java.util.Arrays;

/**
 * What is known on all paths to one instruction. Its cells are the registers and then the frame's
 * slots, from the return address downward, so a slot keeps its cell when the frame is resized.
 *
 * <p>States share chunks of cells until they write to them. A large frame then costs little to copy
 * and to intersect.
 */
@SuppressWarnings("ReferenceEquality") // Identity shows what is shared or unchanged.
final class MachineState {
  private static final int CHUNK_SIZE = Location.REGISTER_COUNT;
  private static final Value[] UNWRITTEN_CHUNK = createChunk(Value.UNWRITTEN);

  private final WorkLimit workLimit;

  /** For each register, the cell from which it was copied, while both have the same low 32 bits. */
  private final short[] sources;

  private Value[][] chunks;

  /** The last chunk of slots that was copied for a write, if no other state refers to it. */
  private Value[] ownedChunk = UNWRITTEN_CHUNK;

  private RangeSet constantRanges = RangeSet.EMPTY;
  private int slotCount;
  private boolean isStackChecked;

  /** Creates the state at a function's entry. */
  MachineState(WorkLimit workLimit) {
    this.workLimit = workLimit;
    sources = new short[Location.REGISTER_COUNT];
    Arrays.fill(sources, (short) Location.NONE);
    chunks = new Value[][] {createChunk(Value.UNKNOWN)};
    for (int i = Location.FIRST_CALLEE_SAVED; i <= Location.LAST_CALLEE_SAVED; i++) {
      chunks[0][i] = new Value(Long.BYTES, false, i, RangeSet.EMPTY);
    }
  }

  /** Creates a copy of {@code original}. The registers' chunk is never shared. */
  MachineState(MachineState original) {
    workLimit = original.workLimit;
    workLimit.spend(2L * CHUNK_SIZE + original.chunks.length);
    sources = original.sources.clone();
    chunks = original.chunks.clone();
    chunks[0] = chunks[0].clone();
    original.ownedChunk = UNWRITTEN_CHUNK;
    constantRanges = original.constantRanges;
    slotCount = original.slotCount;
    isStackChecked = original.isStackChecked;
  }

  int getSlotCount() {
    return slotCount;
  }

  boolean isStackChecked() {
    return isStackChecked;
  }

  void setStackChecked() {
    isStackChecked = true;
  }

  Value getValue(int location) {
    return getCell(toCell(location));
  }

  void write(int location, Value value) {
    int cell = toCell(location);
    setCell(cell, value);
    for (int register = 0; register < sources.length; register++) {
      if (register == cell || sources[register] == cell) {
        sources[register] = Location.NONE;
      }
    }
  }

  void copy(int destination, int source, int size) {
    Value value = getValue(source);
    if (size == Integer.BYTES) {
      Value narrowed = Location.isSlot(destination) ? Value.HALF_SLOT : Value.ZERO_EXTENDED;
      value = narrowed.withRanges(value.ranges());
    }
    if (destination == source) {
      setCell(toCell(destination), value);
      return;
    }
    write(destination, value);
    if (!Location.isSlot(destination)) {
      sources[destination] = (short) toCell(source);
    }
  }

  /** Returns the checked ranges of {@code register}, or of the value 0 if there is none. */
  RangeSet getRanges(int register) {
    return register == Location.NONE ? constantRanges : getValue(register).ranges();
  }

  /** Adds a checked range to {@code register} and its sources, or to the value 0. */
  void addRange(int register, int start, int end) {
    if (register == Location.NONE) {
      constantRanges = constantRanges.add(start, end, workLimit);
    }
    int cell = register;
    while (cell != Location.NONE) {
      Value value = getCell(cell);
      setCell(cell, value.withRanges(value.ranges().add(start, end, workLimit)));
      cell = cell < sources.length ? sources[cell] : Location.NONE;
    }
  }

  /** Adds or removes slots. Cells beyond the frame are always unwritten. */
  void resizeFrame(int newSlotCount) {
    int cellCount = Location.FIRST_SLOT + newSlotCount;
    int chunkCount = Math.ceilDiv(cellCount, CHUNK_SIZE);
    workLimit.spend(chunkCount);
    Value[][] oldChunks = chunks;
    chunks = new Value[chunkCount][];
    Arrays.setAll(chunks, i -> i < oldChunks.length ? oldChunks[i] : UNWRITTEN_CHUNK);
    for (int cell = cellCount; cell < chunkCount * CHUNK_SIZE; cell++) {
      setCell(cell, Value.UNWRITTEN);
    }
    for (int register = 0; register < sources.length; register++) {
      if (sources[register] >= cellCount) {
        sources[register] = Location.NONE;
      }
    }
    slotCount = newSlotCount;
  }

  /**
   * Discards what {@code other}, whose frame has the same size, does not know. Returns whether
   * anything was discarded.
   */
  boolean intersect(MachineState other) {
    workLimit.spend(chunks.length);
    RangeSet commonRanges = constantRanges.intersect(other.constantRanges, workLimit);
    boolean isChanged = commonRanges != constantRanges || (isStackChecked && !other.isStackChecked);
    constantRanges = commonRanges;
    isStackChecked &= other.isStackChecked;
    for (int register = 0; register < sources.length; register++) {
      if (sources[register] != Location.NONE && sources[register] != other.sources[register]) {
        sources[register] = Location.NONE;
        isChanged = true;
      }
    }
    for (int chunk = 0; chunk < chunks.length; chunk++) {
      if (chunks[chunk] != other.chunks[chunk]) {
        isChanged |= intersectChunk(chunk, other);
      }
    }
    return isChanged;
  }

  private boolean intersectChunk(int chunk, MachineState other) {
    workLimit.spend(CHUNK_SIZE);
    boolean isChanged = false;
    for (int cell = chunk * CHUNK_SIZE; cell < (chunk + 1) * CHUNK_SIZE; cell++) {
      Value value = getCell(cell);
      Value otherValue = other.getCell(cell);
      isChanged |= value != otherValue && setCell(cell, value.intersect(otherValue, workLimit));
    }
    return isChanged;
  }

  private int toCell(int location) {
    return Location.isSlot(location)
        ? Location.FIRST_SLOT + slotCount - 1 - (location - Location.FIRST_SLOT)
        : location;
  }

  private Value getCell(int cell) {
    return chunks[cell / CHUNK_SIZE][cell % CHUNK_SIZE];
  }

  /** Returns whether {@code value} is another object than the cell held. */
  private boolean setCell(int cell, Value value) {
    int index = cell / CHUNK_SIZE;
    Value[] chunk = chunks[index];
    if (chunk[cell % CHUNK_SIZE] == value) {
      return false;
    }
    if (index > 0 && (chunk != ownedChunk || chunk == UNWRITTEN_CHUNK)) {
      workLimit.spend(CHUNK_SIZE);
      chunk = chunk.clone();
      chunks[index] = chunk;
      ownedChunk = chunk;
    }
    chunk[cell % CHUNK_SIZE] = value;
    return true;
  }

  private static Value[] createChunk(Value value) {
    Value[] chunk = new Value[CHUNK_SIZE];
    Arrays.fill(chunk, value);
    return chunk;
  }
}
