package dev.pawl.engine.leader;

import dev.pawl.engine.ModuleProvider;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.sandbox.GuestModule;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A module of the current catalog revision, as an event loop uses it. */
final class ActiveModule {
  private final ModuleProvider provider;
  private final ModuleDefinition definition;
  private final int id;
  private final String name;
  private final int currentVersion;
  private final Map<Integer, GuestModule> olderCodeByVersion = new HashMap<>(0);
  private @Nullable GuestModule currentCode;

  ActiveModule(ModuleProvider provider, ModuleDefinition definition) {
    this.provider = provider;
    this.definition = definition;
    id = definition.id();
    name = definition.name();
    currentVersion = definition.getCurrentVersion().number();
  }

  /**
   * Returns the code of a version, or null while it is being compiled. Once found, it stays: the
   * catalog's thread may remove it from the provider between two calls.
   */
  @Nullable GuestModule findCode(int version) {
    if (version != currentVersion) {
      return olderCodeByVersion.computeIfAbsent(
          version, _ -> provider.findModule(definition.getVersion(version).sha256()));
    }
    if (currentCode == null) {
      currentCode = provider.findModule(definition.getCurrentVersion().sha256());
    }
    return currentCode;
  }

  public int getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  public int getCurrentVersion() {
    return currentVersion;
  }
}
