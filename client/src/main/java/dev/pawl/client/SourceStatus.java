package dev.pawl.client;

import dev.pawl.protocol.PartitionRequest.ListedSource;
import dev.pawl.protocol.Sources;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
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
  /** {@code marks} has one element for each partition that knows the source, and at least one. */
  static SourceStatus merge(List<ListedSource> marks) {
    return new SourceStatus(
        HexFormat.of().toHexDigits(marks.get(0).sourceId()),
        marks.stream().flatMap(mark -> Stream.ofNullable(mark.name())).findFirst().orElse(null),
        marks.size(),
        marks.stream().mapToLong(ListedSource::sequence).max().orElseThrow());
  }
}
