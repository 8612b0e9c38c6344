package dev.pawl.engine.directory;

import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.api.GuestModule;
import org.jspecify.annotations.Nullable;

/**
 * The modules that backtests run, which no catalog has. One is dropped once nobody has asked for it
 * for a few seconds, so callers do not keep it. Thread-safe.
 */
public interface CandidateModules {
  /** Starts to load {@code code}, unless the id has some. A {@link PawlException} refuses it. */
  void addCode(int tenantId, long codeId, CandidateCode code);

  boolean hasCode(int tenantId, long codeId);

  /** Returns that of the binary, or null unless the module is loaded. */
  @Nullable String findSha256(int tenantId, long codeId);

  /**
   * Returns null unless the module is loaded. Throws a {@link PawlException} if its load failed.
   */
  @Nullable GuestModule findModule(int tenantId, long codeId);
}
