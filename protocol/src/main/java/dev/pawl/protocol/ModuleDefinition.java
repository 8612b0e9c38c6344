package dev.pawl.protocol;

import java.util.List;

/**
 * A module on a stream.
 *
 * @param id names its set of instances: a deploy that resets state assigns a new id, and partitions
 *     drop the instances of an id that the catalog no longer has
 * @param versions consecutive and ascending, from the first with this id to the current one
 */
public record ModuleDefinition(int id, String name, List<Version> versions) {
  /** One deployed binary. {@code sha256} is in lower-case hexadecimal. */
  public record Version(int number, String sha256, int sizeBytes, long deployedAtMillis) {}

  public Version getCurrentVersion() {
    return versions.get(versions.size() - 1);
  }

  public Version getVersion(int number) {
    return versions.get(number - versions.get(0).number());
  }
}
