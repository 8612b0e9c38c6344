package dev.pawl.engine.leader;

import dev.pawl.engine.schedule.Tenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import org.jspecify.annotations.Nullable;

/**
 * A stream of one catalog revision, as an event loop uses it.
 *
 * @param hasRollout whether {@link ActiveModule#findCountedRollout} finds one in any module
 */
record ActiveStream(
    int id,
    boolean isHeld,
    boolean hasRollout,
    Tenant tenant,
    ActiveModule[] modules,
    StreamDefinition definition) {
  static final int TOUCH_DEPTH = 3;

  /**
   * Reads objects that a message uses, to bring them into the CPU cache. Those of one {@code depth}
   * lead to those of the next.
   */
  long touch(int depth) {
    if (depth == 0) {
      return (long) tenant.getId() + modules.length;
    }
    long sum = depth == 1 ? tenant.touch() : 0;
    for (ActiveModule module : modules) {
      sum += depth == 1 ? module.getId() : module.touch();
    }
    return sum;
  }

  /** Returns the module with this name, or throws {@link ErrorCode#NOT_FOUND}. */
  ActiveModule getModule(String name) {
    for (ActiveModule module : modules) {
      if (module.getName().equals(name)) {
        return module;
      }
    }
    throw new PawlException(
        ErrorCode.NOT_FOUND, "stream " + definition.name() + " has no module " + name);
  }

  /** Like {@link #getModule(String)}, but refuses a module without the id {@code expectedId}. */
  ActiveModule getModule(String name, int expectedId) {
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

  @Nullable ActiveModule findModule(int moduleId) {
    for (ActiveModule module : modules) {
      if (module.getId() == moduleId) {
        return module;
      }
    }
    return null;
  }
}
