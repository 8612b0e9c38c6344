package dev.pawl.engine;

import dev.pawl.protocol.CodeId;
import dev.pawl.sandbox.GuestModule;
import org.jspecify.annotations.Nullable;

/** Supplies the compiled form of the catalog's modules. Thread-safe. */
public interface ModuleProvider {
  /** Returns the module, or null while it is being compiled; the caller asks again later. */
  @Nullable GuestModule findModule(CodeId code);

  /** Returns whether any module is being compiled. */
  default boolean isLoading() {
    return false;
  }

  /** Returns how many modules were evicted. When it rises, callers drop those that they hold. */
  default long getEvictionCount() {
    return 0;
  }
}
