package dev.pawl.control.catalog;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Gives the versions that release 0.1.0 deployed the layouts that {@link InferredLayouts} would
 * have. That takes their binaries, which {@link CatalogFormat1} does not have when it reads a row.
 */
final class Format1Layouts {
  /** The layout of a version as it is read from format 1. */
  static final int UNASSIGNED = 0;

  private static final int WASM_HEADER_BYTES = 8;
  private static final int EXPORT_SECTION_ID = 7;
  private static final int FUNCTION_EXPORT_KIND = 0;

  private Format1Layouts() {}

  /** A binary is put before the first row that names it, and its key sorts before a stream's. */
  static StreamRow assignLayouts(StreamRow stream, Map<String, BinaryRow> binariesBySha256) {
    List<ModuleDefinition> modules = stream.definition().modules();
    if (modules.isEmpty() || modules.getFirst().getCurrentVersion().layout() != UNASSIGNED) {
      return stream;
    }
    return stream.withModules(
        modules.stream().map(module -> assignLayouts(module, binariesBySha256)).toList());
  }

  /**
   * Format 1 cannot tell a rollback from a deploy, so a return to a binary counts as one. Release
   * 0.1.0 ran that binary's {@code on_upgrade} again, though. So where a rollback would hand it
   * another binary's states unconverted, the return starts a layout.
   */
  private static ModuleDefinition assignLayouts(
      ModuleDefinition module, Map<String, BinaryRow> binariesBySha256) {
    List<Version> versions = new ArrayList<>();
    for (Version stored : module.versions()) {
      String sha256 = stored.sha256();
      boolean exportsUpgrade =
          exportsUpgrade(requireNonNull(binariesBySha256.get(sha256), sha256).wasm());
      var code =
          new VersionRules.Code(
              sha256, stored.sizeBytes(), stored.executionLevel(), 0, exportsUpgrade);
      Version earlier = VersionRules.findVersion(versions, sha256).orElse(null);
      int number = stored.number();
      long timeMillis = stored.deployedAtMillis();
      if (earlier == null || (earlier.equals(versions.getLast()) && !earlier.isRollback())) {
        versions.add(InferredLayouts.createDeploy(versions, number, code, timeMillis));
      } else if (exportsUpgrade
          && versions.stream()
              .anyMatch(it -> it.layout() == earlier.layout() && !it.sha256().equals(sha256))) {
        versions.add(InferredLayouts.createDeploy(List.of(), number, code, timeMillis));
      } else {
        versions.add(earlier.copyAs(number, timeMillis, earlier.number()));
      }
    }
    return new ModuleDefinition(module.id(), module.name(), List.copyOf(versions));
  }

  /** Reads only the export section of a valid binary, since loading it would block the catalog. */
  private static boolean exportsUpgrade(byte[] wasm) {
    WireReader reader = new WireReader(wasm, WASM_HEADER_BYTES, wasm.length);
    while (reader.readByte() != EXPORT_SECTION_ID) {
      reader.skip(reader.readCount());
    }
    reader.readCount();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      String name = reader.readString();
      int kind = reader.readByte();
      reader.readCount();
      if (name.equals("on_upgrade") && kind == FUNCTION_EXPORT_KIND) {
        return true;
      }
    }
    return false;
  }
}
