package dev.pawl.engine.state.memory;

import dev.pawl.engine.state.sources.SequenceRows;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Resource counters in a tree: a module's add to its stream's, its tenant's and the partition's.
 */
public final class ResourceUsage {
  private static final Resource[] RESOURCES = Resource.values();
  private static final int FORMAT_1_AMOUNT_COUNT = 7;

  private final long[] amounts = new long[RESOURCES.length];
  private final @Nullable ResourceUsage parent;

  /** Of a module's usage: the position at which its instance count last rose. */
  public long lastCreationPosition;

  /** Whether this is the usage of a stream's {@link SequenceRows}. */
  public boolean isOfSequences;

  /** Of a tenant's or the partition's usage: the streams that have a table. Not stored. */
  public int streamCount;

  private long sequenceBytes;

  public ResourceUsage(@Nullable ResourceUsage parent) {
    this.parent = parent;
  }

  public long get(Resource resource) {
    return amounts[resource.ordinal()];
  }

  /** Returns the part of {@link Resource#STATE_BYTES} that keys' sequences take. */
  public long getSequenceBytes() {
    return sequenceBytes;
  }

  public void add(Resource resource, long amount) {
    if (isOfSequences && resource == Resource.STATE_BYTES) {
      for (ResourceUsage usage = this; usage != null; usage = usage.parent) {
        usage.sequenceBytes += amount;
      }
    }
    for (ResourceUsage usage = this; usage != null; usage = usage.parent) {
      usage.amounts[resource.ordinal()] += amount;
    }
  }

  /**
   * Reads modules' usages with their streams' and tenants', one level at a time so that the cache
   * misses overlap. It overwrites {@code usages}, and returns a value from them.
   */
  public static int touchAll(ResourceUsage[] usages) {
    long sum = 0;
    for (int level = 0; level < 3; level++) {
      for (int index = 0; index < usages.length; index++) {
        ResourceUsage usage = usages[index];
        sum += usage.get(Resource.STATE_BYTES);
        usages[index] = usage.parent == null ? usage : usage.parent;
      }
    }
    return (int) sum;
  }

  /** Takes all amounts out of this usage and its ancestors. */
  public void clear() {
    for (Resource resource : RESOURCES) {
      add(resource, -get(resource));
    }
  }

  /** Writes the count of amounts and then each, so that a later release can count more. */
  public void writeTo(WireWriter writer) {
    writer.writeVarint(amounts.length);
    for (long amount : amounts) {
      writer.writeVarint(amount);
    }
  }

  /** Raises the amounts to those that {@link #writeTo} wrote. */
  public void readFrom(WireReader reader, int formatVersion) {
    int count = formatVersion == 1 ? FORMAT_1_AMOUNT_COUNT : reader.readCount();
    for (int index = 0; index < count; index++) {
      if (formatVersion == 1 && RESOURCES[index] == Resource.SOURCES) {
        reader.readVarint(); // The count of failed upgrades, which VersionCounts has now.
      }
      add(RESOURCES[index], reader.readVarint() - amounts[index]);
    }
  }
}
