package dev.pawl.sandbox.tier;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.StateVersions;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.runner.NativeCode;
import org.jspecify.annotations.Nullable;

/** A module of a {@link TieredRuntime}. */
final class TieredModule implements GuestModule {
  final CompiledModule compiled;

  /** Null while it is only interpreted. */
  volatile @Nullable ActiveModule active;

  TieredModule(CompiledModule compiled) {
    this.compiled = compiled;
  }

  @Override
  public boolean hasCallback(Callback callback) {
    return compiled.hasCallback(callback);
  }

  @Override
  public @Nullable StateVersions getStateVersions() {
    return compiled.getStateVersions();
  }

  @Override
  public long getFuelLimit(int dataBytes) {
    return compiled.getFuelLimit(dataBytes);
  }

  @Override
  public boolean hasSecureRandom() {
    return compiled.hasSecureRandom();
  }

  @Override
  public int getImageBytes() {
    return compiled.getImageBytes();
  }

  @Override
  public long getLoadedBytes() {
    return compiled.getLoadedBytes();
  }

  @Override
  public int touch() {
    ActiveModule current = active;
    NativeCode code = current == null ? null : current.unit.getCode();
    return compiled.touch()
        + (current == null || code == null
            ? 0
            : (int) (code.getAddress() + current.getImage().getAddress())
                + current.account.tenantId);
  }
}
