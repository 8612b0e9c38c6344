package dev.pawl.sandbox.x64;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Contiguous machine code or data, whose jumps get their shortest form when it is complete. */
public final class Section {
  private static final int RELAXATION_PASS_COUNT = 2;
  private static final int SHORT_JUMP_BYTES = 2;

  /** A jump, or four bytes that hold the distance to {@code target}. */
  private static final class Reference {
    final int position;
    final boolean isJump;
    final @Nullable Condition condition;
    final Label target;

    /** Null for the reference's own end. */
    final @Nullable Label origin;

    int sizeBytes;

    Reference(
        int position,
        boolean isJump,
        @Nullable Condition condition,
        Label target,
        @Nullable Label origin) {
      this.position = position;
      this.isJump = isJump;
      this.condition = condition;
      this.target = target;
      this.origin = origin;
      sizeBytes = Integer.BYTES + (isJump ? 1 : 0) + (condition == null ? 0 : 1);
    }
  }

  /** All but the references. */
  private byte[] bytes = new byte[256];

  private int size;
  private final List<Reference> references = new ArrayList<>();

  /** The total size of the references before each index. */
  private int[] referenceOffsets = {0};

  private long address;

  void addByte(int value) {
    if (size == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size);
    }
    bytes[size++] = (byte) value;
  }

  /** {@code condition} is null for an unconditional jump. */
  void addJump(@Nullable Condition condition, Label target) {
    references.add(new Reference(size, true, condition, target, null));
  }

  public void addDistance(Label target, @Nullable Label origin) {
    references.add(new Reference(size, false, null, target, origin));
  }

  public Label bind(Label label) {
    label.bind(this, size, references.size());
    return label;
  }

  /** Returns an upper bound of the size, at any time. */
  public long getMaxBytes() {
    return size + 6L * references.size();
  }

  long getAddress(int position, int referenceIndex) {
    return address + position + referenceOffsets[referenceIndex];
  }

  /** Shortens the jumps, and returns the final size. */
  public int relax() {
    referenceOffsets = new int[references.size() + 1];
    for (int pass = 0; pass < RELAXATION_PASS_COUNT; pass++) {
      sumReferenceSizes();
      for (int index = 0; index < references.size(); index++) {
        Reference jump = references.get(index);
        if (jump.isJump && jump.target.isIn(this)) {
          long distance = jump.target.getAddress() - getAddress(jump.position, index + 1);
          jump.sizeBytes = distance == (byte) distance ? SHORT_JUMP_BYTES : jump.sizeBytes;
        }
      }
    }
    sumReferenceSizes();
    return size + referenceOffsets[references.size()];
  }

  private void sumReferenceSizes() {
    for (int index = 0; index < references.size(); index++) {
      referenceOffsets[index + 1] = referenceOffsets[index] + references.get(index).sizeBytes;
    }
  }

  public void setAddress(long address) {
    this.address = address;
  }

  /** Appends the final bytes to little-endian {@code output}, once every label has its address. */
  public void link(ByteBuffer output) {
    int position = 0;
    for (int index = 0; index < references.size(); index++) {
      Reference reference = references.get(index);
      output.put(bytes, position, reference.position - position);
      position = reference.position;
      long origin =
          reference.origin == null
              ? getAddress(position, index + 1)
              : reference.origin.getAddress();
      int distance = Math.toIntExact(reference.target.getAddress() - origin);
      Condition condition = reference.condition;
      if (reference.sizeBytes == SHORT_JUMP_BYTES) {
        output.put((byte) (condition == null ? 0xEB : 0x70 | condition.ordinal()));
        output.put((byte) distance);
        continue;
      }
      if (condition != null) {
        output.put((byte) 0x0F).put((byte) (0x80 | condition.ordinal()));
      } else if (reference.isJump) {
        output.put((byte) 0xE9);
      }
      output.putInt(distance);
    }
    output.put(bytes, position, size - position);
  }
}
