package dev.pawl.engine.directory;

import dev.pawl.engine.schedule.Tenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.SliceMap;
import org.jspecify.annotations.Nullable;

/**
 * A stream of one catalog revision, as an event loop uses it.
 *
 * @param hasRollout whether {@link ActiveModule#findCountedRollout} finds one in any module
 */
public record ActiveStream(
    int id,
    boolean isHeld,
    boolean hasRollout,
    Tenant tenant,
    ActiveModule[] modules,
    SliceMap slices,
    StreamDefinition definition) {
  public static final int TOUCH_DEPTH = 3;

  /**
   * Reads objects that a message uses, to bring them into the CPU cache. Those of one {@code depth}
   * lead to those of the next.
   */
  public long touch(int depth) {
    if (depth == 0) {
      return (long) tenant.getId() + modules.length;
    }
    long sum = depth == 1 ? tenant.touch() : 0;
    for (ActiveModule module : modules) {
      sum += depth == 1 ? module.getId() : module.touch();
    }
    return sum;
  }

  /** After a loss, an operator may still read and repair the instances of a held stream. */
  public boolean holdsRequests() {
    return isHeld && (definition.isHeld() || !definition.isHeldAfterLoss());
  }

  /** Returns the refusal of a message while {@link StreamDefinition#isHeldAfterLoss}. */
  public Failure describeHoldAfterLoss() {
    return Failure.of(
        ErrorCode.UNAVAILABLE,
        "stream %s/%s is held, because an accepted loss has left its pipeline inconsistent; an operator must restore the tenant from a backup, or run 'pawl tenant accept-loss %1$s'"
            .formatted(definition.tenant(), definition.name()));
  }

  /** Returns the module with this name, or throws {@link ErrorCode#NOT_FOUND}. */
  public ActiveModule getModule(String name) {
    for (ActiveModule module : modules) {
      if (module.getName().equals(name)) {
        return module;
      }
    }
    throw new PawlException(
        ErrorCode.NOT_FOUND, "stream " + definition.name() + " has no module " + name);
  }

  /** Like {@link #getModule(String)}, but refuses a module without the id {@code expectedId}. */
  public ActiveModule getModule(String name, int expectedId) {
    ActiveModule module = getModule(name);
    if (expectedId != PartitionRequest.UNCHECKED && expectedId != module.getId()) {
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH,
          "module "
              + name
              + " was reset or created again after this request began, so the request left it unchanged");
    }
    return module;
  }

  public @Nullable ActiveModule findModule(int moduleId) {
    for (ActiveModule module : modules) {
      if (module.getId() == moduleId) {
        return module;
      }
    }
    return null;
  }
}
