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
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's position in the partitions of its stream and shard. In any other partition, such as
 * one that was added later, it is before the first output. Immutable.
 *
 * <p>Its text is a sequence of varints. An event stream encodes a cursor for each output, which is
 * too often for a reflective codec. A sequence includes its partition's history epoch.
 *
 * <pre>
 * version 3: | 3 | scope | entry count | shard index | shard count | each partition |
 *            | each sequence + 1 | checked positions, unless all 0 |
 * version 2: | 2 | scope | partition count | shard index | shard count |
 *            | each sequence + 1 | checked positions, unless all 0 |
 * version 1: | 1 | scope | each sequence + 1 |
 * </pre>
 *
 * <p>Version 2 is shorter, and serves whenever no partition of the shard up to the last is absent.
 *
 * <p>The upper 32 bits of the scope are the tag of the subscription that was read, or 0. Earlier
 * releases ignore them. A sequence may be {@link PartitionRequest#STORED_CURSOR}.
 */
public final class Cursor {
  private static final int DENSE_VERSION = 2;
  private static final int SPARSE_VERSION = 3;

  /** The count of partitions or entries, and the shard. */
  private static final int HEADER_LENGTH = 3;

  private static final int TYPICAL_SEQUENCE_BYTES = 4;

  private final int scope;
  private final int subscriptionTag;
  private final Shard shard;

  /** That of version 2, or 0 for version 3. */
  private final int densePartitionCount;

  /** Ascending. The next two arrays have an element for each. */
  private final int[] partitions;

  private final long[] sequences;

  /** See {@link PartitionRequest.ReadOutputs#checkedPosition}. */
  private final long[] checkedPositions;

  /** {@code scope} is a fingerprint of the cluster and stream. Takes ownership of the arrays. */
  Cursor(
      int scope,
      int subscriptionTag,
      Shard shard,
      int densePartitionCount,
      int[] partitions,
      long[] sequences,
      long[] checkedPositions) {
    this.densePartitionCount = densePartitionCount;
    this.partitions = partitions;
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
    if (version < 1 || version > SPARSE_VERSION) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "unsupported cursor version " + version);
    }
    long scopeBits = reader.readVarint();
    int scope = (int) scopeBits;
    int subscriptionTag = (int) (scopeBits >>> Integer.SIZE);
    long[] numbers = readNumbers(reader);
    if (version == 1) {
      long[] sequences = Arrays.stream(numbers).map(number -> number - 1).toArray();
      return new Cursor(
          scope,
          subscriptionTag,
          Shard.ALL,
          sequences.length,
          Shard.ALL.listPartitions(sequences.length),
          sequences,
          new long[sequences.length]);
    }
    if (numbers.length < HEADER_LENGTH
        || Arrays.stream(numbers, 0, HEADER_LENGTH)
            .anyMatch(number -> number < 0 || number > InitCluster.MAX_PARTITION_COUNT)) {
      throw new IllegalArgumentException("it has no valid partition count and shard");
    }
    int count = (int) numbers[0];
    Shard shard = new Shard((int) numbers[1], (int) numbers[2]);
    boolean isDense = version == DENSE_VERSION;
    int[] partitions =
        isDense ? shard.listPartitions(count) : readPartitions(numbers, count, shard);
    int start = HEADER_LENGTH + (isDense ? 0 : count);
    int numberCount = numbers.length - start;
    if (numberCount != partitions.length && numberCount != 2 * partitions.length) {
      throw new IllegalArgumentException(
          "it has %d numbers for %d partitions".formatted(numberCount, partitions.length));
    }
    int end = start + partitions.length;
    return new Cursor(
        scope,
        subscriptionTag,
        shard,
        isDense ? count : 0,
        partitions,
        Arrays.stream(numbers, start, end).map(number -> number - 1).toArray(),
        Arrays.copyOfRange(numbers, end, end + partitions.length));
  }

  private static int[] readPartitions(long[] numbers, int count, Shard shard) {
    int[] partitions = new int[count];
    for (int index = 0; index < count; index++) {
      long partition = HEADER_LENGTH + index < numbers.length ? numbers[HEADER_LENGTH + index] : 0;
      if (partition <= (index == 0 ? 0 : partitions[index - 1])
          || partition > InitCluster.MAX_PARTITION_COUNT
          || !shard.hasPartition((int) partition)) {
        throw new IllegalArgumentException("it has no ascending partitions of its shard");
      }
      partitions[index] = (int) partition;
    }
    return partitions;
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
        .writeVarint(densePartitionCount == 0 ? SPARSE_VERSION : DENSE_VERSION)
        .writeVarint((long) subscriptionTag << Integer.SIZE | Integer.toUnsignedLong(scope))
        .writeVarint(densePartitionCount == 0 ? partitions.length : densePartitionCount);
    writer.writeVarint(shard.index()).writeVarint(shard.count());
    if (densePartitionCount == 0) {
      Arrays.stream(partitions).forEach(writer::writeVarint);
    }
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
    int index = Arrays.binarySearch(partitions, output.partition());
    if (index < 0) {
      return addPartition(output.partition()).advance(output);
    }
    long[] advanced = sequences.clone();
    advanced[index] = output.sequence();
    return new Cursor(
        scope, subscriptionTag, shard, densePartitionCount, partitions, advanced, checkedPositions);
  }

  private Cursor addPartition(int partition) {
    int[] extended =
        IntStream.concat(Arrays.stream(partitions), IntStream.of(partition)).sorted().toArray();
    return new Cursor(
        scope,
        subscriptionTag,
        shard,
        0,
        extended,
        Arrays.stream(extended).mapToLong(this::getSequence).toArray(),
        Arrays.stream(extended).mapToLong(this::getCheckedPosition).toArray());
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
    return getSequence(partition) >= sequence;
  }

  public Shard getShard() {
    return shard;
  }

  /** Throws unless this cursor is of that stream, and covers that shard. */
  void requireScope(Partitioner partitioner, int streamId, Shard readShard) {
    if (scope != computeScope(partitioner, streamId)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the cursor belongs to another stream or cluster");
    } else if (!shard.contains(readShard)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "the cursor belongs to shard %s, which does not contain shard %s"
              .formatted(shard, readShard));
    }
  }

  /** Returns the positions in {@code readShard}, after {@link #requireScope}. */
  Map<Integer, Long> getSequencesByPartition(
      Partitioner partitioner, int streamId, Shard readShard) {
    requireScope(partitioner, streamId, readShard);
    Map<Integer, Long> sequencesByPartition = new LinkedHashMap<>();
    streamPartitions()
        .filter(readShard::hasPartition)
        .forEach(partition -> sequencesByPartition.put(partition, getSequence(partition)));
    return sequencesByPartition;
  }

  static int computeScope(Partitioner partitioner, int streamId) {
    long hash =
        Partitioner.computeHash(
            partitioner.hashKey0(), partitioner.hashKey1() ^ streamId, Bytes.EMPTY, 0, 0);
    return (int) hash & Integer.MAX_VALUE;
  }

  /** Returns the partitions in which it has a position, in ascending order. */
  public IntStream streamPartitions() {
    return Arrays.stream(partitions);
  }

  public long getSequence(int partition) {
    int index = Arrays.binarySearch(partitions, partition);
    return index < 0 ? 0 : sequences[index];
  }

  long getCheckedPosition(int partition) {
    int index = Arrays.binarySearch(partitions, partition);
    return index < 0 ? 0 : checkedPositions[index];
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
