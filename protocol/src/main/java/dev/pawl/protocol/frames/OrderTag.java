package dev.pawl.protocol.frames;

/**
 * The position of a sequenced message among those that its source has sent for its key.
 *
 * <pre>
 * | position in 31 bits, from a random start | 1 bit: requires a verified predecessor |
 * </pre>
 *
 * <p>A leader <em>verifies</em> a message if every earlier one is applied when it arrives, and
 * refuses any other, also a duplicate. The source sets the last bit unless the message before the
 * predecessor has been answered. The leader must then remember having verified the predecessor.
 */
public final class OrderTag {
  /** The checksum of a sender that uses no tags. */
  public static final int NONE = 0;

  private static final int POSITION_COUNT = Integer.MAX_VALUE;

  private OrderTag() {}

  /** Returns a tag other than {@link #NONE}. {@code position} wraps around. */
  public static int encodeTag(long position, boolean requiresVerifiedPredecessor) {
    return (Math.floorMod(position, POSITION_COUNT) + 1) << 1
        | (requiresVerifiedPredecessor ? 1 : 0);
  }

  public static int getPosition(int tag) {
    return (tag >>> 1) - 1;
  }

  public static int getPredecessorPosition(int tag) {
    return Math.floorMod(getPosition(tag) - 1, POSITION_COUNT);
  }

  public static boolean requiresVerifiedPredecessor(int tag) {
    return (tag & 1) != 0;
  }
}
