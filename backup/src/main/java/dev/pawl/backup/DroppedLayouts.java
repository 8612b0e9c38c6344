package dev.pawl.backup;

import static java.util.Objects.requireNonNull;

import dev.pawl.backup.repository.Manifest;
import dev.pawl.backup.repository.Repository;
import dev.pawl.backup.repository.StoredObject;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.protocol.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a backup that the command of release 0.2.0 took at cluster version 4. It lacks each
 * version's {@link Version#oldestLayout}, so the layouts would count as inferred.
 */
public final class DroppedLayouts {
  /** Loads a version's code. */
  public interface LayoutReader {
    /** Returns the oldest layout that {@code binary} converts, or null if it declares none. */
    @Nullable Integer readOldestLayout(byte[] binary, int executionLevel, byte[] config);
  }

  /** From this execution level on, no layout is inferred. */
  private static final int FIRST_DECLARING_LEVEL = 3;

  private final Repository repository;
  private final Manifest manifest;
  private final LayoutReader reader;
  private final Map<String, StoredObject> binariesBySha256 = new HashMap<>();
  private final Map<CodeId, OptionalInt> oldestLayoutsByCode = new HashMap<>();

  DroppedLayouts(Repository repository, Manifest manifest, LayoutReader reader) {
    this.repository = repository;
    this.manifest = manifest;
    this.reader = reader;
    manifest.binaries().forEach(binary -> binariesBySha256.put(binary.sha256(), binary));
  }

  Manifest repairManifest() {
    return manifest.withCatalog(
        manifest
            .catalog()
            .withStreams(manifest.catalog().streams().stream().map(this::repairStream).toList()));
  }

  private StreamDefinition repairStream(StreamDefinition stream) {
    return stream.withModules(stream.modules().stream().map(this::repairModule).toList());
  }

  private ModuleDefinition repairModule(ModuleDefinition module) {
    return module.withVersions(module.versions().stream().map(this::repairVersion).toList());
  }

  /** An expired version cannot run, so it converts nothing. */
  private Version repairVersion(Version version) {
    if (!version.isLayoutInferred() || version.executionLevel() < FIRST_DECLARING_LEVEL) {
      return version;
    }
    OptionalInt declared =
        version.isExpired()
            ? OptionalInt.empty()
            : oldestLayoutsByCode.computeIfAbsent(version.getCodeId(), this::readOldestLayout);
    return version.withOldestLayout(declared.orElse(version.layout()), declared.isPresent());
  }

  private OptionalInt readOldestLayout(CodeId code) {
    Integer layout =
        reader.readOldestLayout(
            readBinary(code.sha256()),
            code.executionLevel(),
            code.hasConfig() ? readBinary(code.configSha256()) : Bytes.EMPTY);
    return layout == null ? OptionalInt.empty() : OptionalInt.of(layout);
  }

  private byte[] readBinary(String sha256) {
    return repository.readObject(requireNonNull(binariesBySha256.get(sha256)));
  }
}
