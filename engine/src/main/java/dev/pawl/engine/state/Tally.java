package dev.pawl.engine.state;

import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Resource counters in a tree: a module's add to its stream's, its tenant's and the partition's.
 */
public final class Tally {
  private static final Resource[] RESOURCES = Resource.values();

  private final long[] amounts = new long[RESOURCES.length];
  private final @Nullable Tally parent;

  /** Of a module's tally: the position at which its instance count last rose. */
  long lastCreationPosition;

  Tally(@Nullable Tally parent) {
    this.parent = parent;
  }

  public long get(Resource resource) {
    return amounts[resource.ordinal()];
  }

  void add(Resource resource, long amount) {
    for (Tally tally = this; tally != null; tally = tally.parent) {
      tally.amounts[resource.ordinal()] += amount;
    }
  }

  /** Takes all amounts out of this tally and its ancestors. */
  void clear() {
    for (Resource resource : RESOURCES) {
      add(resource, -get(resource));
    }
  }

  void writeTo(WireWriter writer) {
    for (long amount : amounts) {
      writer.writeVarint(amount);
    }
  }

  /** Raises the amounts to those that {@link #writeTo} wrote. */
  void readFrom(WireReader reader) {
    for (Resource resource : RESOURCES) {
      add(resource, reader.readVarint() - get(resource));
    }
  }
}
