package dev.pawl.client;

import dev.pawl.protocol.Sources;
import org.jspecify.annotations.Nullable;

/**
 * What the partitions have stored about a named source of one stream.
 *
 * @param id 16 hexadecimal digits of the name's hash
 * @param name null if no partition has kept it
 * @param markCount the partitions in which it counts against the source quota
 * @param highestSequence of any applied message, or {@link Sources#NO_SEQUENCE}
 */
public record SourceStatus(String id, @Nullable String name, int markCount, long highestSequence) {
  public SourceStatus merge(SourceStatus other) {
    return new SourceStatus(
        id,
        name == null ? other.name : name,
        markCount + other.markCount,
        Math.max(highestSequence, other.highestSequence));
  }
}
