package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's position in every partition. Immutable.
 *
 * <p>Its text is a sequence of varints. An event stream encodes a cursor for each output, which is
 * too often for a reflective codec. A sequence includes its partition's history epoch.
 *
 * <pre>
 * version 2: | 2 | scope | partition count | each sequence + 1 | checked positions, unless all 0 |
 * version 1: | 1 | scope | each sequence + 1 |
 * </pre>
 *
 * <p>Only version 1 issued the sequence {@link PartitionRequest#STORED_CURSOR}.
 */
public final class Cursor {
  private static final int FORMAT_VERSION = 2;
  private static final int TYPICAL_SEQUENCE_BYTES = 4;

  private final int scope;
  private final long[] sequences;

  /** See {@link PartitionRequest.ReadOutputs#checkedPosition}. */
  private final long[] checkedPositions;

  /** {@code scope} is a fingerprint of the cluster and stream. Takes ownership of the arrays. */
  Cursor(int scope, long[] sequences, long[] checkedPositions) {
    this.scope = scope;
    this.sequences = sequences;
    this.checkedPositions = checkedPositions;
  }

  /** Parses the result of {@link #encode}, or fails with {@link ErrorCode#INVALID_ARGUMENT}. */
  public static Cursor parse(String text) {
    return TextCodec.decode(text, "cursor", bytes -> read(new WireReader(bytes)));
  }

  private static Cursor read(WireReader reader) {
    long version = reader.readVarint();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "unsupported cursor version " + version);
    }
    int scope = (int) reader.readVarint();
    int declaredCount = version == 1 ? 0 : reader.readCount();
    LongStream.Builder builder = LongStream.builder();
    while (reader.hasRemaining()) {
      builder.add(reader.readVarint());
    }
    long[] numbers = builder.build().toArray();
    int count = version == 1 ? numbers.length : declaredCount;
    if (numbers.length != count && numbers.length != 2L * count) {
      throw new IllegalArgumentException(
          "it has %d numbers for %d partitions".formatted(numbers.length, count));
    }
    return new Cursor(
        scope,
        Arrays.stream(numbers, 0, count).map(number -> number - 1).toArray(),
        Arrays.copyOfRange(numbers, count, 2 * count));
  }

  /** Returns URL-safe text, of a few characters per partition. */
  public String encode() {
    WireWriter writer = new WireWriter(sequences.length * TYPICAL_SEQUENCE_BYTES);
    writer.writeVarint(FORMAT_VERSION).writeVarint(scope).writeVarint(sequences.length);
    boolean hasCheckedPosition = false;
    for (int index = 0; index < sequences.length; index++) {
      writer.writeVarint(sequences[index] + 1);
      hasCheckedPosition |= checkedPositions[index] != 0;
    }
    if (hasCheckedPosition) {
      Arrays.stream(checkedPositions).forEach(writer::writeVarint);
    }
    return TextCodec.encode(writer.toByteArray());
  }

  /** Returns the cursor that follows {@code output}, which must be the next of its partition. */
  public Cursor advance(Output output) {
    long[] advanced = copySequences();
    advanced[output.partition() - 1] = output.sequence();
    return new Cursor(scope, advanced, checkedPositions);
  }

  int getScope() {
    return scope;
  }

  long[] copySequences() {
    return sequences.clone();
  }

  long[] copyCheckedPositions() {
    return checkedPositions.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cursor cursor
        && scope == cursor.scope
        && Arrays.equals(sequences, cursor.sequences)
        && Arrays.equals(checkedPositions, cursor.checkedPositions);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sequences);
  }

  @Override
  public String toString() {
    return encode();
  }
}
