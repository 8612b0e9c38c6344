package dev.pawl.engine.log;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/**
 * A checkpoint's whole new state, in place of a {@link Delta} that would be about as large. A flush
 * can refer to it instead of writing it again, but a replay cannot undo it.
 *
 * <p>It has the form of a delta from zeros with one run. Its two sizes are both written and equal,
 * which they are in no delta.
 */
public final class FullState {
  /** A reference to a smaller state would save too little. */
  public static final int MIN_BYTES = Delta.PAGE_BYTES;

  private static final double MIN_CHANGED_FRACTION = 0.875;

  private FullState() {}

  /** Returns whether a reader is at a full state, and consumes nothing. */
  public static boolean isNext(WireReader reader) {
    if (reader.getRemaining() < MIN_BYTES) {
      return false;
    }
    int start = reader.getPosition();
    WireReader sizes = new WireReader(reader.getArray(), start, start + MIN_BYTES);
    int head = sizes.readCount();
    return head % 2 == 1 && sizes.readCount() == head / 2;
  }

  /** Consumes a full state, and returns a view of its bytes. */
  public static Slice read(WireReader reader) {
    Delta.readConstantSize(reader);
    int size = reader.readCount();
    reader.readCount();
    Slice state = new Slice().wrap(reader.getArray(), reader.skip(size), size);
    reader.readCount();
    return state;
  }

  /** Returns whether the delta of a state of {@code oldSize} bytes should become a full state. */
  static boolean isWorthwhile(WireReader effects, int oldSize) {
    int start = effects.getPosition();
    int newSize = Delta.readNewSize(effects, oldSize);
    Delta.readPages(effects);
    int overwrittenBytes = Math.min(oldSize, effects.getPosition() - start);
    return newSize >= MIN_BYTES && overwrittenBytes >= newSize * MIN_CHANGED_FRACTION;
  }

  /**
   * Copies {@code effects} to {@code target}, with the result of their delta of {@code oldState} in
   * its place. Returns the offset of the new state's bytes.
   */
  static int convertEffects(WireReader effects, Slice oldState, WireWriter target) {
    int size = Delta.readNewSize(effects, oldState.getLength());
    int offset = write(oldState, size, target);
    Delta.applyRuns(effects, target.getArray(), offset, size);
    target.writeRaw(effects.getArray(), effects.getPosition(), effects.getRemaining());
    return offset;
  }

  /** Like {@link #convertEffects}, if the delta's result is known. */
  static byte[] replaceDelta(byte[] effects, byte[] newState) {
    WireWriter target = new WireWriter();
    write(Slice.of(newState), newState.length, target);
    WireReader rest = new WireReader(effects);
    Delta.skip(rest);
    return target.writeRaw(effects, rest.getPosition(), rest.getRemaining()).toByteArray();
  }

  /** Writes {@code state}, cut or padded to {@code size}, and returns the offset of its bytes. */
  private static int write(Slice state, int size, WireWriter target) {
    target.writeVarint(2L * size + 1).writeVarint(size).writeVarint(size).writeVarint(0);
    int offset = target.getSize();
    int keptBytes = Math.min(size, state.getLength());
    target.writeRaw(state.getArray(), state.getOffset(), keptBytes);
    target.writeRaw(new byte[size - keptBytes], 0, size - keptBytes).writeVarint(0);
    return offset;
  }
}
