package dev.pawl.protocol;

import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.protocol.values.Removal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A module on a stream.
 *
 * @param id names its set of instances: a deploy that resets state assigns a new id, and partitions
 *     drop the instances of an id that the catalog no longer has
 * @param versions ascending by number, and ending with the current one
 * @param lastRollout the latest rollout since the module's state was reset, or null
 * @param firstId the id that the module had before its first reset, or 0 if it has had none, or had
 *     one before cluster version 3
 */
public record ModuleDefinition(
    int id, String name, List<Version> versions, @Nullable Rollout lastRollout, int firstId) {
  /**
   * One deploy, change of configuration or rollback.
   *
   * @param sha256 of the binary, in lower-case hexadecimal
   * @param layout identifies the form of the state that the binary reads and writes: its {@code
   *     state_version}, or else its predecessor's layout
   * @param executionLevel the ordinal of the sandbox's rules under which the binary is loaded
   * @param imageBytes the size of the memory that each callback starts from
   * @param restoredNumber the version that a rollback returned to, or 0 after a deploy
   * @param isForced whether the rollback also takes the states of later layouts, unchanged. Only
   *     releases before 0.3.0 set it.
   * @param configSha256 of the configuration, or {@link CodeId#NO_CONFIG}
   * @param expiredCount 0, unless its code or configuration is no longer retained. The version then
   *     cannot run, and stands for this many consecutive versions of its layout.
   * @param oldestLayout the version takes the states from this layout to its own, and converts the
   *     older ones; or {@link #INFERRED}
   * @param declaresLayout whether the binary exports {@code state_version}
   * @param loadedBytes the memory of its compiled form on the node that validated it, or 0 if an
   *     earlier release did
   * @param isAborted whether its rollout was aborted or stopped, with {@link
   *     ClusterFeature#ABORTED_VERSIONS}. It then takes no instance from another version.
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
      boolean isForced,
      String configSha256,
      int configBytes,
      int expiredCount,
      int oldestLayout,
      boolean declaresLayout,
      long loadedBytes,
      boolean isAborted) {
    /**
     * The {@code oldestLayout} of a binary that was deployed before {@link
     * ClusterFeature#DECLARED_LAYOUTS}. Its layout is the number of the version that introduced
     * that form, and whose {@code on_upgrade} produces it.
     */
    public static final int INFERRED = 0;

    /** Compiled code takes up to about this multiple of a compiler's binary. */
    private static final int CODE_EXPANSION_FACTOR = 4;

    /** Creates a version that has an inferred layout and no configuration. */
    public Version(
        int number,
        String sha256,
        int sizeBytes,
        long deployedAtMillis,
        int layout,
        int executionLevel,
        int imageBytes,
        int restoredNumber,
        boolean isForced) {
      this(
          number,
          sha256,
          sizeBytes,
          deployedAtMillis,
          layout,
          executionLevel,
          imageBytes,
          restoredNumber,
          isForced,
          CodeId.NO_CONFIG,
          0,
          0,
          INFERRED,
          /* declaresLayout= */ false,
          0,
          /* isAborted= */ false);
    }

    public CodeId getCodeId() {
      return new CodeId(sha256, executionLevel, configSha256);
    }

    /** Returns the hashes of the catalog's binaries that this version needs. */
    public List<String> listBinaryHashes() {
      if (isExpired()) {
        return List.of();
      }
      return configBytes == 0 ? List.of(sha256) : List.of(sha256, configSha256);
    }

    public long estimateLoadedBytes() {
      return loadedBytes > 0 ? loadedBytes : (long) CODE_EXPANSION_FACTOR * sizeBytes + imageBytes;
    }

    public boolean isExpired() {
      return expiredCount > 0;
    }

    public int getLastNumber() {
      return number + Math.max(expiredCount - 1, 0);
    }

    public Version withExpiredCount(int count) {
      return new Version(
          number,
          sha256,
          sizeBytes,
          deployedAtMillis,
          layout,
          executionLevel,
          0,
          restoredNumber,
          isForced,
          CodeId.NO_CONFIG,
          0,
          count,
          oldestLayout,
          declaresLayout,
          0,
          isAborted);
    }

    public Version toAborted() {
      return new Version(
          number,
          sha256,
          sizeBytes,
          deployedAtMillis,
          layout,
          executionLevel,
          imageBytes,
          restoredNumber,
          isForced,
          configSha256,
          configBytes,
          expiredCount,
          oldestLayout,
          declaresLayout,
          loadedBytes,
          /* isAborted= */ true);
    }

    public Version withOldestLayout(int newOldestLayout, boolean newDeclaresLayout) {
      return new Version(
          number,
          sha256,
          sizeBytes,
          deployedAtMillis,
          layout,
          executionLevel,
          imageBytes,
          restoredNumber,
          isForced,
          configSha256,
          configBytes,
          expiredCount,
          newOldestLayout,
          newDeclaresLayout,
          loadedBytes,
          isAborted);
    }

    /** Returns an unforced version with the same code and layouts. */
    public Version copyAs(int newNumber, long newDeployedAtMillis, int newRestoredNumber) {
      return new Version(
          newNumber,
          sha256,
          sizeBytes,
          newDeployedAtMillis,
          layout,
          executionLevel,
          imageBytes,
          newRestoredNumber,
          /* isForced= */ false,
          configSha256,
          configBytes,
          expiredCount,
          oldestLayout,
          declaresLayout,
          loadedBytes,
          /* isAborted= */ false);
    }

    public boolean isRollback() {
      return restoredNumber != 0;
    }

    public boolean isLayoutInferred() {
      return oldestLayout == INFERRED;
    }

    public boolean startsInferredLayout() {
      return isLayoutInferred() && layout == number;
    }

    /** Returns whether this version itself takes a state of {@code stateLayout}, in one step. */
    public boolean acceptsLayout(int stateLayout) {
      return stateLayout <= layout && stateLayout >= (isLayoutInferred() ? layout : oldestLayout);
    }
  }

  /** Creates a module that has had no other id. */
  public ModuleDefinition(
      int id, String name, List<Version> versions, @Nullable Rollout lastRollout) {
    this(id, name, versions, lastRollout, 0);
  }

  /** Creates a module that has had no rollout. */
  public ModuleDefinition(int id, String name, List<Version> versions) {
    this(id, name, versions, null);
  }

  public ModuleDefinition withVersions(List<Version> newVersions) {
    return new ModuleDefinition(id, name, newVersions, lastRollout, firstId);
  }

  public Removal describeRemoval(int streamId) {
    return new Removal(Removal.Kind.MODULE, streamId, firstId == 0 ? id : firstId);
  }

  public ModuleDefinition withRollout(Rollout rollout) {
    return new ModuleDefinition(id, name, versions, rollout, firstId);
  }

  /** Returns the newest version, which during a rollout only some keys run. */
  public Version getCurrentVersion() {
    return versions.get(versions.size() - 1);
  }

  /** Returns whether new instances may run {@code version}, which nodes therefore keep loaded. */
  public boolean isActive(Version version) {
    Rollout rollout = findRunningRollout();
    return version.number() == getCurrentVersion().number()
        || (rollout != null && version.number() == rollout.previousVersion());
  }

  public @Nullable Rollout findRunningRollout() {
    return lastRollout != null && lastRollout.isRunning() ? lastRollout : null;
  }

  /** Returns the last rollout, unless another change has replaced the version that it left. */
  public @Nullable Rollout findCurrentRollout() {
    if (lastRollout == null) {
      return null;
    }
    boolean isCurrent =
        lastRollout.isRolledBack()
            ? getCurrentVersion().restoredNumber() == lastRollout.previousVersion()
            : getCurrentVersion().number() == lastRollout.version();
    return isCurrent ? lastRollout : null;
  }

  /** Returns the number of the version that a key runs, unless its instance is left behind. */
  public int getTargetVersion(String key) {
    byte[] bytes = Utf8.encode(key, "the key");
    return getTargetVersion(bytes, 0, bytes.length);
  }

  public int getTargetVersion(byte[] key, int offset, int length) {
    Rollout rollout = findRunningRollout();
    return rollout != null && Rollout.computeKeyPercent(key, offset, length) > rollout.percent()
        ? rollout.previousVersion()
        : getCurrentVersion().number();
  }

  public Optional<Version> findVersion(int number) {
    for (int index = versions.size() - 1; index >= 0 && number > 0; index--) {
      Version version = versions.get(index);
      if (version.number() <= number) {
        return number <= version.getLastNumber() ? Optional.of(version) : Optional.empty();
      }
    }
    return Optional.empty();
  }

  /**
   * Finds the version to which the instances of version {@code number} pass unchanged, which may be
   * their own: the last of their layout that is not aborted. It is empty if theirs is lost.
   */
  public Optional<Version> findSuccessor(int number) {
    Version own = findVersion(number).orElse(null);
    if (own == null) {
      return Optional.empty();
    }
    Version successor = own;
    for (Version later : versions) {
      if (later.number() > own.number()
          && later.layout() == own.layout()
          && (!later.isAborted() || successor.isExpired())) {
        successor = later;
      }
    }
    return Optional.of(successor);
  }

  /** Returns a retained version, or throws {@link ErrorCode#NOT_FOUND}. */
  public Version getVersion(int number) {
    return findVersion(number)
        .orElseThrow(
            () ->
                new PawlException(
                    ErrorCode.NOT_FOUND,
                    "module %s has no version %d; it retains versions %d to %d"
                        .formatted(
                            name, number, versions.get(0).number(), getCurrentVersion().number())));
  }
}
