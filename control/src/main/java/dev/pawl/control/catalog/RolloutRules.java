package dev.pawl.control.catalog;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Rollout;

/**
 * Decides which changes a module's {@link Rollout} allows. While one runs, its two versions are the
 * module's last, and its share only grows, so each key changes its version once.
 */
public final class RolloutRules {
  private RolloutRules() {}

  public static void requireValidPercent(int percent) {
    if (percent < 1 || percent > Rollout.FULL_PERCENT) {
      throw createRefusal("percent is %d, but must be from 1 to 100".formatted(percent));
    }
  }

  /** Returns the module's rollout with the share {@code percent}, which it may have already. */
  public static Rollout promoteRollout(ModuleDefinition module, int version, int percent) {
    requireValidPercent(percent);
    Rollout rollout = getCurrentRollout(module, version);
    if (rollout.isRolledBack()) {
      String reason = rollout.stopReason();
      throw createRefusal(
          "the rollout of version %d of module %s was %s"
              .formatted(
                  rollout.version(),
                  module.name(),
                  reason == null ? "aborted" : "stopped: " + reason));
    } else if (percent < rollout.percent()) {
      throw createRefusal(
          "percent is %d, but the rollout of module %s has reached %d%%, and its share cannot shrink"
              .formatted(percent, module.name(), rollout.percent()));
    }
    return rollout.withPercent(percent);
  }

  /** Returns the number of the version to which an abort returns. */
  public static int getAbortTarget(ModuleDefinition module, int version) {
    Rollout rollout = getCurrentRollout(module, version);
    if (rollout.state() == Rollout.State.COMPLETED) {
      throw createRefusal(
          "the rollout of version %d of module %s is complete; undo it with 'pawl module rollback'"
              .formatted(rollout.version(), module.name()));
    }
    return rollout.previousVersion();
  }

  /** Refuses to add a version to a module whose rollout is running. */
  public static void requireNoneRunning(ModuleDefinition module) {
    Rollout rollout = module.findRunningRollout();
    if (rollout != null) {
      throw createRefusal(
          ("module %s is rolling version %d out to %d%% of its keys; first run 'pawl module promote'"
                  + " or 'pawl module abort'")
              .formatted(module.name(), rollout.version(), rollout.percent()));
    }
  }

  private static Rollout getCurrentRollout(ModuleDefinition module, int version) {
    Rollout rollout = module.findCurrentRollout();
    if (rollout == null) {
      throw createRefusal(
          "module %s has no rollout; start one with 'pawl module deploy --percent'"
              .formatted(module.name()));
    } else if (rollout.version() != version) {
      throw createRefusal(
          "the rollout of version %d of module %s started after this request began, so the request left it unchanged"
              .formatted(rollout.version(), module.name()));
    }
    return rollout;
  }

  public static PawlException createRefusal(String message) {
    return new PawlException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
