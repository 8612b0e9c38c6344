package dev.pawl.protocol.values;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects instances by their keys and JSON states. See docs/queries.md.
 *
 * @param where a CEL expression over {@code key} and {@code state}, or null to select all
 * @param fields paths in the state, such as {@code position.lat}. Unless it is empty, the state of
 *     a result is a JSON object of those that it has, and the result has no etag
 */
public record InstanceQuery(@Nullable String where, List<String> fields) {
  public static final int MAX_EXPRESSION_LENGTH = 2048;

  /** Of all paths together, with a separator for each. */
  public static final int MAX_FIELDS_LENGTH = 1024;

  /** An instance for which a query has no answer. */
  public record Unreadable(String key, String reason) {}

  /**
   * The counts of a query, or of one of its pages.
   *
   * @param count the instances that match
   * @param unreadableCount those whose state is not JSON or not converted, or on which the
   *     expression fails
   * @param unreadableSamples up to {@link #MAX_SAMPLE_COUNT} of those
   */
  public record Summary(long count, long unreadableCount, List<Unreadable> unreadableSamples) {
    public static final int MAX_SAMPLE_COUNT = 5;
    public static final Summary EMPTY = new Summary(0, 0, List.of());

    public Summary add(Summary other) {
      return new Summary(
          count + other.count,
          unreadableCount + other.unreadableCount,
          Stream.concat(unreadableSamples.stream(), other.unreadableSamples.stream())
              .limit(MAX_SAMPLE_COUNT)
              .toList());
    }
  }

  public static InstanceQuery where(String expression) {
    return new InstanceQuery(expression, List.of());
  }

  public InstanceQuery withFields(List<String> fields) {
    return new InstanceQuery(where, List.copyOf(fields));
  }

  /** Returns why the query is past a limit or its fields are malformed, or else null. */
  public @Nullable String findProblem() {
    if (where != null && where.length() > MAX_EXPRESSION_LENGTH) {
      return "where has %d characters, but the limit is %d"
          .formatted(where.length(), MAX_EXPRESSION_LENGTH);
    }
    if (fields.stream().mapToLong(field -> field.length() + 1).sum() > MAX_FIELDS_LENGTH) {
      return "fields has over %d characters".formatted(MAX_FIELDS_LENGTH);
    }
    for (int index = 0; index < fields.size(); index++) {
      String field = fields.get(index) + ".";
      if (field.startsWith(".") || field.contains("..")) {
        return "field '%s' must be names that dots separate, such as position.lat"
            .formatted(fields.get(index));
      }
      for (String earlier : fields.subList(0, index)) {
        if (field.startsWith(earlier + ".") || (earlier + ".").startsWith(field)) {
          return "fields '%s' and '%s' overlap".formatted(earlier, fields.get(index));
        }
      }
    }
    return null;
  }
}
