package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A consumer's position in every partition. Immutable. */
public final class Cursor {
  /** Positions are offset by one, so that {@link PartitionRequest#STORED_CURSOR} takes one byte. */
  private record Encoded(int version, int scope, List<Long> offsetPositions) {}

  private static final int FORMAT_VERSION = 1;

  private final int scope;
  private final long[] positions;

  /** {@code scope} is a fingerprint of the cluster and stream. Takes ownership of the array. */
  Cursor(int scope, long[] positions) {
    this.scope = scope;
    this.positions = positions;
  }

  /** Parses the result of {@link #encode}, or fails with {@link ErrorCode#INVALID_ARGUMENT}. */
  public static Cursor parse(String text) {
    Encoded encoded = TextCodec.decode(Encoded.class, text, "cursor");
    if (encoded.version() != FORMAT_VERSION) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "unsupported cursor version " + encoded.version());
    }
    return new Cursor(
        encoded.scope(),
        encoded.offsetPositions().stream().mapToLong(position -> position - 1).toArray());
  }

  /** Returns URL-safe text, of a few characters per partition. */
  public String encode() {
    List<Long> offsetPositions =
        Arrays.stream(positions).mapToObj(position -> position + 1).toList();
    return TextCodec.encode(Encoded.class, new Encoded(FORMAT_VERSION, scope, offsetPositions));
  }

  /** Returns the cursor that follows {@code output}, which must be the next of its partition. */
  public Cursor advance(Output output) {
    long[] advanced = copyPositions();
    advanced[output.partition() - 1] = output.sequence();
    return new Cursor(scope, advanced);
  }

  int getScope() {
    return scope;
  }

  long[] copyPositions() {
    return positions.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cursor cursor
        && scope == cursor.scope
        && Arrays.equals(positions, cursor.positions);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(positions);
  }

  @Override
  public String toString() {
    return encode();
  }
}
