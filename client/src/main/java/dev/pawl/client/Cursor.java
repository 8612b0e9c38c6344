package dev.pawl.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.client.internal.transport.TextCodec;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's position in every partition of its shard. Immutable.
 *
 * <p>Its text is a sequence of varints. An event stream encodes a cursor for each output, which is
 * too often for a reflective codec. A sequence includes its partition's history epoch.
 *
 * <pre>
 * version 2: | 2 | scope | partition count | shard index | shard count |
 *            | each sequence + 1 | checked positions, unless all 0 |
 * version 1: | 1 | scope | each sequence + 1 |
 * </pre>
 *
 * <p>The upper 32 bits of the scope are the tag of the subscription that was read, or 0. Earlier
 * releases ignore them. A sequence may be {@link PartitionRequest#STORED_CURSOR}.
 */
public final class Cursor {
  private static final int FORMAT_VERSION = 2;

  /** The partition count and the shard. */
  private static final int HEADER_LENGTH = 3;

  private static final int TYPICAL_SEQUENCE_BYTES = 4;

  private final int scope;
  private final int subscriptionTag;
  private final Shard shard;

  /** Indexed by partition - 1, as is the next. Those outside the shard are ignored. */
  private final long[] sequences;

  /** See {@link PartitionRequest.ReadOutputs#checkedPosition}. */
  private final long[] checkedPositions;

  /** {@code scope} is a fingerprint of the cluster and stream. Takes ownership of the arrays. */
  Cursor(int scope, int subscriptionTag, Shard shard, long[] sequences, long[] checkedPositions) {
    this.scope = scope;
    this.subscriptionTag = subscriptionTag;
    this.shard = shard;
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
    long scopeBits = reader.readVarint();
    int scope = (int) scopeBits;
    int subscriptionTag = (int) (scopeBits >>> Integer.SIZE);
    long[] numbers = readNumbers(reader);
    if (version == 1) {
      long[] sequences = Arrays.stream(numbers).map(number -> number - 1).toArray();
      return new Cursor(scope, subscriptionTag, Shard.ALL, sequences, new long[sequences.length]);
    }
    if (numbers.length < HEADER_LENGTH
        || Arrays.stream(numbers, 0, HEADER_LENGTH)
            .anyMatch(number -> number < 0 || number > InitCluster.MAX_PARTITION_COUNT)) {
      throw new IllegalArgumentException("it has no valid partition count and shard");
    }
    int partitionCount = (int) numbers[0];
    Shard shard = new Shard((int) numbers[1], (int) numbers[2]);
    int[] indexes = shard.listPartitionIndexes(partitionCount);
    int numberCount = numbers.length - HEADER_LENGTH;
    if (numberCount != indexes.length && numberCount != 2 * indexes.length) {
      throw new IllegalArgumentException(
          "it has %d numbers for %d partitions".formatted(numberCount, indexes.length));
    }
    long[] sequences = new long[partitionCount];
    long[] checkedPositions = new long[partitionCount];
    for (int offset = 0; offset < numberCount; offset++) {
      long number = numbers[HEADER_LENGTH + offset];
      if (offset < indexes.length) {
        sequences[indexes[offset]] = number - 1;
      } else {
        checkedPositions[indexes[offset - indexes.length]] = number;
      }
    }
    return new Cursor(scope, subscriptionTag, shard, sequences, checkedPositions);
  }

  private static long[] readNumbers(WireReader reader) {
    LongStream.Builder numbers = LongStream.builder();
    while (reader.hasRemaining()) {
      numbers.add(reader.readVarint());
    }
    return numbers.build().toArray();
  }

  /** Returns URL-safe text, of a few characters per partition. */
  public String encode() {
    WireWriter writer = new WireWriter(sequences.length * TYPICAL_SEQUENCE_BYTES);
    writer
        .writeVarint(FORMAT_VERSION)
        .writeVarint((long) subscriptionTag << Integer.SIZE | Integer.toUnsignedLong(scope))
        .writeVarint(sequences.length);
    writer.writeVarint(shard.index()).writeVarint(shard.count());
    boolean hasCheckedPosition = false;
    for (int index = shard.index(); index < sequences.length; index += shard.count()) {
      writer.writeVarint(sequences[index] + 1);
      hasCheckedPosition |= checkedPositions[index] != 0;
    }
    if (hasCheckedPosition) {
      for (int index : shard.listPartitionIndexes(sequences.length)) {
        writer.writeVarint(checkedPositions[index]);
      }
    }
    return TextCodec.encode(writer.toByteArray());
  }

  /** Returns the cursor that follows {@code output}, which must be the next of its partition. */
  public Cursor advance(Output output) {
    long[] advanced = copySequences();
    advanced[output.partition() - 1] = output.sequence();
    return new Cursor(scope, subscriptionTag, shard, advanced, checkedPositions);
  }

  /** Mixes a subscription's name into its id, or out of the result. It keeps 0. */
  static int computeSubscriptionTag(int id, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return id == 0 ? 0 : id ^ (int) Partitioner.computeHash(0, 0, bytes, 0, bytes.length);
  }

  /** Returns the id of the subscription that was read, or a random one if it had another name. */
  public int decodeSubscriptionId(String name) {
    return computeSubscriptionTag(subscriptionTag, name);
  }

  /**
   * Returns whether this cursor is known to follow the output {@code sequence} of {@code
   * partition}.
   */
  public boolean hasPassed(int partition, long sequence) {
    return sequences[partition - 1] >= sequence;
  }

  public Shard getShard() {
    return shard;
  }

  /** Throws unless this cursor has a position for each partition that such a consumer reads. */
  public void requireScope(Partitioner partitioner, int streamId, Shard readShard) {
    if (scope != computeScope(partitioner, streamId)
        || sequences.length != partitioner.partitionCount()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the cursor belongs to another stream or cluster");
    } else if (!shard.contains(readShard)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "the cursor belongs to shard %s, which does not contain shard %s"
              .formatted(shard, readShard));
    }
  }

  static int computeScope(Partitioner partitioner, int streamId) {
    long hash =
        Partitioner.computeHash(
            partitioner.hashKey0(), partitioner.hashKey1() ^ streamId, Bytes.EMPTY, 0, 0);
    return (int) hash & Integer.MAX_VALUE;
  }

  public long[] copySequences() {
    return sequences.clone();
  }

  long[] copyCheckedPositions() {
    return checkedPositions.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cursor cursor && encode().equals(cursor.encode());
  }

  @Override
  public int hashCode() {
    return encode().hashCode();
  }

  @Override
  public String toString() {
    return encode();
  }
}
