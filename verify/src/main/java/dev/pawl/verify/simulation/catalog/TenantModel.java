package dev.pawl.verify.simulation.catalog;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What the catalog holds for one tenant's name and for all streams, as an immutable tree of paths.
 *
 * <pre>
 * /                           the tenant
 * /quota/KIND/                a value that differs from the default
 * /token/ID/
 * /issued/ID/                 a token of this tenant, even a revoked one
 * /stream/S/
 * /stream/S/id/ID/            once an answer has shown it
 * /stream/S/module/M/         the hash of its current binary
 * /stream/S/module/M/id/      its id, which a reset changes
 * /stream/S/module/M/undo/    the hash of the binary that a rollback returns to
 * /stream/S/subscription/N/
 * all/subscription/N/         a subscription to all streams, which outlives the tenant
 * </pre>
 */
public record TenantModel(SortedMap<String, Entry> entries) {
  public static final String ROOT = "/";
  public static final TenantModel ABSENT = new TenantModel(new TreeMap<>());

  /** {@code createdNanos} is when the call that created the object began. */
  public record Entry(String value, long createdNanos) {}

  public boolean has(String path) {
    return entries.containsKey(path);
  }

  /** Returns the value at {@code path}, which is empty if nothing is there. */
  public String get(String path) {
    Entry entry = entries.get(path);
    return entry == null ? "" : entry.value();
  }

  /** Sets a value. {@code createdNanos} applies only if the path is new. */
  public TenantModel put(String path, String value, long createdNanos) {
    SortedMap<String, Entry> next = new TreeMap<>(entries);
    next.merge(
        path, new Entry(value, createdNanos), (old, _) -> new Entry(value, old.createdNanos()));
    return new TenantModel(next);
  }

  /** Removes {@code path} and everything below it. */
  public TenantModel remove(String path) {
    SortedMap<String, Entry> next = new TreeMap<>(entries);
    getSubtree(next, path).clear();
    return new TenantModel(next);
  }

  /** Returns the values below {@code path}, by their relative paths. */
  public SortedMap<String, String> list(String path) {
    return getSubtree(entries, path).entrySet().stream()
        .filter(entry -> !entry.getKey().equals(path))
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().substring(path.length()),
                entry -> entry.getValue().value(),
                (first, _) -> first,
                TreeMap::new));
  }

  /** Returns whether {@code path}, or an object above it, was created after {@code timeNanos}. */
  boolean isNewerThan(String path, long timeNanos) {
    return entries.entrySet().stream()
        .anyMatch(
            entry ->
                path.startsWith(entry.getKey()) && entry.getValue().createdNanos() > timeNanos);
  }

  private static SortedMap<String, Entry> getSubtree(SortedMap<String, Entry> map, String path) {
    return map.subMap(path, path + Character.MAX_VALUE);
  }
}
