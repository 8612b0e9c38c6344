package dev.pawl.engine.leader;

import dev.pawl.engine.ModuleProvider;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.sandbox.GuestModule;
import org.jspecify.annotations.Nullable;

/** A module of the current catalog revision, as an event loop uses it. */
final class ActiveModule {
  private final ModuleProvider provider;
  private final ModuleDefinition definition;
  private final int id;
  private final String name;
  private final int currentVersion;
  private final @Nullable GuestModule[] codeNewestFirst;

  ActiveModule(ModuleProvider provider, ModuleDefinition definition) {
    this.provider = provider;
    this.definition = definition;
    id = definition.id();
    name = definition.name();
    currentVersion = definition.getCurrentVersion().number();
    codeNewestFirst = new GuestModule[definition.versions().size()];
  }

  /**
   * Returns the code of a version, or null while it is being compiled. Once found, it stays: the
   * catalog's thread may remove it from the provider between two calls.
   */
  @Nullable GuestModule findCode(int version) {
    int index = currentVersion - version;
    if (codeNewestFirst[index] == null) {
      ModuleDefinition.Version found = definition.getVersion(version);
      codeNewestFirst[index] = provider.findModule(found.sha256(), found.executionLevel());
    }
    return codeNewestFirst[index];
  }

  /** Reads the objects that lead to the current code, to bring them into the CPU cache. */
  int touch() {
    GuestModule code = codeNewestFirst[0];
    return code == null ? 0 : code.touch();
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
