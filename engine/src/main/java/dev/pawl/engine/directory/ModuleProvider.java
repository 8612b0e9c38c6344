package dev.pawl.engine.directory;

import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import org.jspecify.annotations.Nullable;

/** Supplies the compiled form of the catalog's modules. Thread-safe. */
public interface ModuleProvider {
  /** Returns the module, or null while it is being compiled; the caller asks again later. */
  @Nullable GuestModule findModule(CodeId code);

  /**
   * Like {@link #findModule}, for an active version's binary with another version's configuration.
   *
   * @throws InvalidModuleException if the binary's initialization traps on that configuration
   */
  default @Nullable GuestModule findModuleWithConfig(CodeId code, CodeId configSource)
      throws InvalidModuleException {
    return findModule(code.withConfigOf(configSource));
  }

  default CandidateModules getCandidates() {
    throw new UnsupportedOperationException("this provider loads no code for backtests");
  }

  /** Returns whether the code of a hosted stream is being fetched or compiled. */
  default boolean isLoading() {
    return false;
  }

  /** Returns a count that rises when the node has begun to host other streams. */
  default long getHostingChangeCount() {
    return 0;
  }

  /** Returns how often modules were evicted. When it rises, callers drop those that they hold. */
  default long getEvictionCount() {
    return 0;
  }
}
