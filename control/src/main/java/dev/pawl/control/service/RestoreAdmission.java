package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.validation.ModuleValidator;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.api.ExecutionLevel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a restore whose definitions do not fit in the pool or, before {@link
 * ClusterFeature#BLOBS}, whose modules do not. Only the control loop calls it.
 */
final class RestoreAdmission {
  private final ModuleValidator validator;
  private final Map<String, Integer> binarySizesBySha256 = new HashMap<>();

  /** The restore's modules that the pool does not count yet. */
  private final Map<CodeId, Long> sourceBytesByUnchargedCode = new HashMap<>();

  /** Outlives a restore that timed out, so that the next one does not measure them again. */
  private final Map<CodeId, Long> loadedBytesByCode = new HashMap<>();

  /** The room that the last {@link #checkRoom} found, less the modules measured since. */
  private long freeBytes;

  /** Of the streams of the request that is being measured. */
  private long definitionBytes;

  RestoreAdmission(ModuleValidator validator) {
    this.validator = validator;
  }

  void onRestoreBegun() {
    binarySizesBySha256.clear();
    sourceBytesByUnchargedCode.clear();
    freeBytes = 0;
  }

  /**
   * Loads the request's active versions in the background, one at a time, and then passes the
   * refusal or null to {@code onMeasured}.
   */
  void measureModules(
      RestoreObjects request, Catalog catalog, Consumer<@Nullable Failure> onMeasured) {
    request
        .binaries()
        .forEach(binary -> binarySizesBySha256.put(Secrets.computeSha256(binary), binary.length));
    definitionBytes =
        request.streams().stream().mapToLong(ModuleValidator::estimateDefinitionBytes).sum();
    if (catalog.isEnabled(ClusterFeature.BLOBS)) {
      onRestoreBegun();
      onMeasured.accept(checkRoom());
      return;
    }
    List<CodeId> activeCodes = new ArrayList<>();
    for (StreamDefinition stream : request.streams()) {
      for (ModuleDefinition module : stream.modules()) {
        for (ModuleDefinition.Version version : module.versions()) {
          if (module.isActive(version)) {
            activeCodes.add(version.getCodeId());
          } else if (!version.isExpired()) {
            addCode(version.getCodeId(), version.sizeBytes() + version.configBytes());
          }
        }
      }
    }
    measureCodes(activeCodes.iterator(), catalog, onMeasured);
  }

  private void addCode(CodeId code, long sourceBytes) {
    binarySizesBySha256.remove(code.sha256());
    binarySizesBySha256.remove(code.configSha256());
    sourceBytesByUnchargedCode.put(code, sourceBytes);
  }

  private void measureCodes(
      Iterator<CodeId> codes, Catalog catalog, Consumer<@Nullable Failure> onMeasured) {
    while (codes.hasNext()) {
      CodeId code = codes.next();
      var binary = catalog.findBinary(code.sha256());
      if (binary == null
          || Integer.compareUnsigned(code.executionLevel(), ExecutionLevel.values().length) >= 0
          || (code.hasConfig() && catalog.findBinary(code.configSha256()) == null)) {
        continue; // No node can load it.
      }
      addCode(code, binary.wasm().length + catalog.getConfig(code).length);
      if (!loadedBytesByCode.containsKey(code) && !validator.isCharged(code)) {
        ModuleValidator.Source source =
            new ModuleValidator.Source(
                binary.wasm(),
                ExecutionLevel.values()[code.executionLevel()],
                catalog.getConfig(code));
        validator.measureModule(
            source,
            sizeBytes -> {
              loadedBytesByCode.put(code, sizeBytes);
              freeBytes -= sizeBytes;
              // The check visits every module, so one for each would take quadratic time.
              Failure refusal = freeBytes < 0 ? checkRoom() : null;
              if (refusal != null) {
                onMeasured.accept(refusal);
              } else {
                measureCodes(codes, catalog, onMeasured);
              }
            });
        return;
      }
    }
    onMeasured.accept(checkRoom());
  }

  /** Returns a refusal if the modules so far, with those of other tenants, exceed the pool. */
  private @Nullable Failure checkRoom() {
    Pool pool = validator.getPool();
    long requiredBytes = getRequiredBytes();
    freeBytes = pool.getCapacity() - requiredBytes;
    if (requiredBytes > pool.getCapacity() && requiredBytes > pool.getUsedAmount()) {
      return Failure.of(
          ErrorCode.QUOTA_EXCEEDED,
          ("with the backup's modules, the node's pool %s needs at least %d bytes, but it has %d;"
                  + " raise memory-mib, or restore fewer tenants")
              .formatted(pool.getName(), requiredBytes, pool.getCapacity()));
    }
    return null;
  }

  private long getRequiredBytes() {
    sourceBytesByUnchargedCode.keySet().removeIf(validator::isCharged);
    return validator.getPool().getUsedAmount()
        + definitionBytes
        + binarySizesBySha256.values().stream().mapToLong(Integer::longValue).sum()
        + sourceBytesByUnchargedCode.entrySet().stream()
            .mapToLong(entry -> loadedBytesByCode.getOrDefault(entry.getKey(), entry.getValue()))
            .sum();
  }
}
