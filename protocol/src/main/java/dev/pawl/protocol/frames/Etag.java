package dev.pawl.protocol.frames;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.Bytes;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a client has read of an instance, as the condition of a later write.
 *
 * @param moduleTag the module's id, masked so that equal ids of two clusters differ
 * @param generation any of the instance's lifetime matches, so an etag outlasts a failover
 */
public record Etag(int moduleTag, long generation, long stateHash) {
  /** The condition that a key has no instance. */
  public static final String ABSENT = "absent";

  private static final Pattern FORMAT =
      Pattern.compile("([0-9a-f]{8})-([0-9]{1,18})-([0-9a-f]{16})");

  public static Etag of(Partitioner partitioner, int moduleId, long generation, byte[] state) {
    return new Etag(
        computeModuleTag(partitioner, moduleId), generation, computeHash(partitioner, state));
  }

  public static int computeModuleTag(Partitioner partitioner, int moduleId) {
    return moduleId ^ (int) computeHash(partitioner, Bytes.EMPTY);
  }

  /** The hash key differs from those of all streams, whose ids mask only its low 32 bits. */
  private static long computeHash(Partitioner partitioner, byte[] bytes) {
    return Partitioner.computeHash(
        ~partitioner.hashKey0(), partitioner.hashKey1(), bytes, 0, bytes.length);
  }

  /**
   * Throws {@link ErrorCode#INVALID_ARGUMENT} unless {@code text} is an etag or {@link #ABSENT}.
   */
  public static void checkCondition(String text) {
    if (!text.equals(ABSENT)) {
      parse(text);
    }
  }

  /** The inverse of {@link #encode}. */
  public static Etag parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "the etag is malformed; pass the field etag of an instance that was read or listed");
    }
    return new Etag(
        Integer.parseUnsignedInt(requireNonNull(matcher.group(1)), 16),
        Long.parseLong(requireNonNull(matcher.group(2))),
        Long.parseUnsignedLong(requireNonNull(matcher.group(3)), 16));
  }

  public String encode() {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(moduleTag) + "-" + generation + "-" + hex.toHexDigits(stateHash);
  }
}
