package dev.pawl.protocol;

import java.util.List;
import java.util.Optional;

/**
 * A module on a stream.
 *
 * @param id names its set of instances: a deploy that resets state assigns a new id, and partitions
 *     drop the instances of an id that the catalog no longer has
 * @param versions ascending by number, and ending with the current one
 */
public record ModuleDefinition(int id, String name, List<Version> versions) {
  /**
   * One deploy or rollback.
   *
   * @param sha256 of the binary, in lower-case hexadecimal
   * @param layout identifies the form of the state that the binary reads and writes. It is the
   *     number of the version that introduced that form, and whose {@code on_upgrade} produces it.
   * @param executionLevel the ordinal of the sandbox's rules under which the binary is loaded
   * @param imageBytes the size of the memory that each callback starts from
   * @param restoredNumber the version that a rollback returned to, or 0 after a deploy
   * @param isForced whether the rollback also takes the states of later layouts, unchanged
   */
  public record Version(
      int number,
      String sha256,
      int sizeBytes,
      long deployedAtMillis,
      int layout,
      int executionLevel,
      int imageBytes,
      int restoredNumber,
      boolean isForced) {
    public boolean isRollback() {
      return restoredNumber != 0;
    }

    public boolean startsLayout() {
      return layout == number;
    }
  }

  public Version getCurrentVersion() {
    return versions.get(versions.size() - 1);
  }

  public Optional<Version> findVersion(int number) {
    return versions.stream().filter(version -> version.number() == number).findFirst();
  }

  /** Returns a retained version, or throws {@link ErrorCode#NOT_FOUND}. */
  public Version getVersion(int number) {
    return findVersion(number)
        .orElseThrow(
            () ->
                new PawlException(
                    ErrorCode.NOT_FOUND,
                    "module %s has no version %d; it retains versions %d to %d, since its state was last reset"
                        .formatted(
                            name, number, versions.get(0).number(), getCurrentVersion().number())));
  }
}
