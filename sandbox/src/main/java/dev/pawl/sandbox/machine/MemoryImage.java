package dev.pawl.sandbox.machine;

import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_BYTES;
import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_SHIFT;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A module's initial memory, as its differences from a base image or from zeros, with at most one
 * run of bytes for each block. Immutable, and shared by all threads.
 */
public final class MemoryImage {
  public static final MemoryImage EMPTY = capture(new byte[0], new int[0], null);

  private final @Nullable MemoryImage base;

  /** The address of each run, ascending. */
  private final int[] addresses;

  /** Run {@code i} is {@code contents} from {@code offsets[i]} to {@code offsets[i + 1]}. */
  private final int[] offsets;

  private final byte[] contents;
  private final int startAddress;
  private final int endAddress;

  private MemoryImage(
      @Nullable MemoryImage base, int[] addresses, int[] offsets, byte[] contents, int endAddress) {
    this.base = base;
    this.addresses = addresses;
    this.offsets = offsets;
    this.contents = contents;
    this.startAddress = addresses.length == 0 ? 0 : addresses[0];
    this.endAddress = endAddress;
  }

  /** Captures the given ascending {@code blocks} of {@code memory}. */
  static MemoryImage capture(byte[] memory, int[] blocks, @Nullable MemoryImage base) {
    byte[] baseBytes = new byte[BLOCK_BYTES];
    int[] addresses = new int[blocks.length];
    int[] offsets = new int[blocks.length + 1];
    ByteArrayOutputStream contents = new ByteArrayOutputStream();
    int runCount = 0;
    int endAddress = 0;
    for (int block : blocks) {
      int start = block << BLOCK_SHIFT;
      int end = (block + 1) << BLOCK_SHIFT;
      if (base != null) {
        Arrays.fill(baseBytes, (byte) 0);
        base.copyRuns(start, end, baseBytes, 0);
      }
      while (start < end && memory[start] == baseBytes[start % BLOCK_BYTES]) {
        start++;
      }
      while (start < end && memory[end - 1] == baseBytes[(end - 1) % BLOCK_BYTES]) {
        end--;
      }
      if (start < end) {
        contents.write(memory, start, end - start);
        addresses[runCount++] = start;
        offsets[runCount] = contents.size();
        endAddress = end;
      }
    }
    return new MemoryImage(
        base,
        Arrays.copyOf(addresses, runCount),
        Arrays.copyOf(offsets, runCount + 1),
        contents.toByteArray(),
        endAddress);
  }

  /** Excludes the base. */
  public int getContentBytes() {
    return contents.length;
  }

  /** Returns the memory of the runs and their index, without the base. */
  public long getLoadedBytes() {
    return contents.length + (long) Integer.BYTES * (addresses.length + offsets.length);
  }

  public int getEndAddress() {
    return endAddress;
  }

  public @Nullable MemoryImage getBase() {
    return base;
  }

  /**
   * Returns whether a run has a byte from address {@code start} up to {@code end}. Excludes the
   * base.
   */
  public boolean hasRunIn(int start, int end) {
    int found = Arrays.binarySearch(addresses, end);
    int run = (found >= 0 ? found : -found - 1) - 1;
    return run >= 0 && addresses[run] + offsets[run + 1] - offsets[run] > start;
  }

  public IntStream streamRunAddresses() {
    return IntStream.concat(
        Arrays.stream(addresses), base == null ? IntStream.empty() : base.streamRunAddresses());
  }

  /**
   * Copies the runs' bytes from address {@code start} up to {@code end} over zeros in {@code
   * target}.
   */
  public void copyRuns(int start, int end, byte[] target, int targetOffset) {
    if (base != null) {
      base.copyRuns(start, end, target, targetOffset);
    }
    if (start >= endAddress || end <= startAddress) {
      return;
    }
    int found = Arrays.binarySearch(addresses, start);
    int run = found >= 0 ? found : Math.max(-found - 2, 0);
    for (; run < addresses.length && addresses[run] < end; run++) {
      int from = Math.max(start, addresses[run]);
      int to = Math.min(end, addresses[run] + offsets[run + 1] - offsets[run]);
      if (from < to) {
        System.arraycopy(
            contents,
            offsets[run] + from - addresses[run],
            target,
            targetOffset + from - start,
            to - from);
      }
    }
  }
}
