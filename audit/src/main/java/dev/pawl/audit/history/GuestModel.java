package dev.pawl.audit.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;

/** What {@code guest.wat} computes over one lifetime of an instance. */
public final class GuestModel {
  private static final int RING_SIZE = 32;

  private final long[] ring = new long[RING_SIZE];
  private long count;
  private long digest;
  private long deadlineMillis;
  private int build;

  public static byte[] compile(int build) {
    return GuestCompiler.compileResource("guest.wat", Map.of("BUILD", Integer.toString(build)));
  }

  public static boolean isTrapping(int build, long messageId) {
    return build != 0 && messageId % 1009 == 0;
  }

  public static long decodeDigest(byte[] state) {
    return ByteBuffer.wrap(state).order(ByteOrder.LITTLE_ENDIAN).getLong(Long.BYTES);
  }

  @SuppressWarnings("EnumOrdinal")
  public void apply(Step step) {
    int slot = (int) (count++ % RING_SIZE);
    build = step.build();
    fold(step.kind().ordinal());
    fold(build);
    fold(step.argument());
    fold(step.timeMillis());
    fold(step.randomValue());
    fold(ring[slot]);
    ring[slot] = digest;
    boolean isMessage = step.kind() == Step.Kind.MESSAGE;
    if (isMessage && step.argument() % 16 == 0) {
      deadlineMillis = step.timeMillis() + step.argument() % 3001;
    } else if (step.kind() == Step.Kind.TIMER || (isMessage && step.argument() % 16 == 1)) {
      deadlineMillis = 0;
    }
  }

  public long getCount() {
    return count;
  }

  public long getDigest() {
    return digest;
  }

  /** Returns the deadline of the pending timer, or 0 if there is none. */
  public long getDeadlineMillis() {
    return deadlineMillis;
  }

  public byte[] encodeState() {
    ByteBuffer state = ByteBuffer.allocate((4 + RING_SIZE) * Long.BYTES);
    state.order(ByteOrder.LITTLE_ENDIAN);
    state.asLongBuffer().put(count).put(digest).put(deadlineMillis).put(build).put(ring);
    return state.array();
  }

  private void fold(long value) {
    digest = Long.rotateLeft((digest ^ value) * 0x5851f42d4c957f2dL, 29);
  }
}
