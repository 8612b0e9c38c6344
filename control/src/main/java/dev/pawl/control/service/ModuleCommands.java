package dev.pawl.control.service;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.InferredLayouts;
import dev.pawl.control.catalog.PartitionSet;
import dev.pawl.control.catalog.RolloutRules;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.SubscriptionRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.catalog.VersionRules;
import dev.pawl.control.validation.ModuleValidator.ValidModule;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.ModuleChange;
import dev.pawl.protocol.CatalogRequest.PromoteRollout;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.CatalogRequest.Streams;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.protocol.values.Limits;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.ModuleFormat;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests for streams and their modules. */
final class ModuleCommands {
  private static final int MAX_STREAMS_PER_TENANT = 1_000;
  private static final int MAX_VERSIONS_PER_MODULE = 1_000;

  /** The memory of an expired version's entry, which counts toward {@code moduleBytes}. */
  private static final int EXPIRED_VERSION_BYTES = 256;

  /** Every running rollout takes a turn of the {@link RolloutMonitor}. */
  private static final int MAX_ROLLOUTS_PER_TENANT = 64;

  /** What a new version takes from the catalog: its level, and the hash of one part or none. */
  record Inheritance(ExecutionLevel level, String sha256) {}

  private final Transaction transaction;
  private final Catalog catalog;
  private final Principal principal;

  ModuleCommands(Transaction transaction, Principal principal) {
    this.transaction = transaction;
    this.catalog = transaction.getCatalog();
    this.principal = principal;
  }

  /** Checks what can be checked before a module is validated, and returns its tenant. */
  TenantRow authorize(ModuleChange target) {
    TenantRow tenant = Checks.getTenant(catalog, principal, target.tenant());
    Checks.requireName("stream", target.stream());
    Checks.requireName("module", target.module());
    return tenant;
  }

  boolean hasModule(ModuleChange target) {
    StreamRow stream = catalog.findStreamRow(target.tenant(), target.stream());
    return stream != null && findModule(stream, target.module()) != null;
  }

  /**
   * A deploy inherits the module's configuration, unless it has one; a configuration, the binary.
   */
  Inheritance getInheritance(ModuleChange target) {
    if (target instanceof DeployModule deploy) {
      String configSha256 =
          deploy.config() == null && hasModule(target)
              ? getCurrentVersion(target.tenant(), target.stream(), target.module()).configSha256()
              : CodeId.NO_CONFIG;
      return new Inheritance(getLatestLevel(catalog, deploy.wasm()), configSha256);
    }
    ModuleDefinition.Version current =
        getCurrentVersion(target.tenant(), target.stream(), target.module());
    return new Inheritance(ExecutionLevel.values()[current.executionLevel()], current.sha256());
  }

  /**
   * Returns the highest level that every node can load. The fourth differs only for scripts, so
   * another binary stays at the third, and repeating its deploy after an upgrade changes nothing.
   */
  static ExecutionLevel getLatestLevel(Catalog catalog, byte[] binary) {
    if (catalog.isEnabled(ClusterFeature.FOURTH_SCRIPT_ENGINE) && ModuleFormat.isScript(binary)) {
      return ExecutionLevel.FOURTH_SCRIPT_ENGINE;
    }
    if (catalog.isEnabled(ClusterFeature.THIRD_SCRIPT_ENGINE)) {
      return ExecutionLevel.THIRD_SCRIPT_ENGINE;
    }
    return catalog.isEnabled(ClusterFeature.SECOND_SCRIPT_ENGINE)
        ? ExecutionLevel.SECOND_SCRIPT_ENGINE
        : ExecutionLevel.INITIALIZER;
  }

  ModuleDefinition.Version getCurrentVersion(String tenant, String stream, String module) {
    return getModule(Checks.getStream(catalog, principal, tenant, stream), module)
        .getCurrentVersion();
  }

  Deployment deploy(DeployModule request, ValidModule valid, long nowMillis) {
    authorize(request);
    requireUnchanged(request, valid);
    int percent = requireNonNullElse(request.percent(), Rollout.FULL_PERCENT);
    RolloutRules.requireValidPercent(percent);
    StreamRow stream = catalog.findStreamRow(request.tenant(), request.stream());
    if (stream != null) {
      requireSliceCount(stream.definition(), request.sliceCount());
    }
    ModuleDefinition previous =
        stream == null || request.resetState() ? null : findModule(stream, request.module());
    if (previous != null
        && previous.findRunningRollout() != null
        && VersionRules.isCurrent(previous, valid.code())) {
      return setRollout(
          request,
          RolloutRules.promoteRollout(previous, previous.getCurrentVersion().number(), percent));
    }
    Deployment deployment = addCode(request, valid, request.resetState(), nowMillis);
    return percent == Rollout.FULL_PERCENT || !deployment.isChanged()
        ? deployment
        : startRollout(request, deployment.module().versions(), percent);
  }

  private void requireSliceCount(StreamDefinition stream, @Nullable Integer expectedCount) {
    int count = catalog.getPartitioner().getSlices(stream).countSlices();
    if (expectedCount != null && expectedCount != count) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "slices is %d, but stream %s/%s exists and has %d; only the deploy that creates a stream chooses its slices"
              .formatted(expectedCount, stream.tenant(), stream.name(), count));
    }
  }

  /** Limits the last of {@code versions}, which this transaction has added, to a share of keys. */
  private Deployment startRollout(
      ModuleChange target, List<ModuleDefinition.Version> versions, int percent) {
    if (versions.size() == 1) {
      throw RolloutRules.createRefusal(
          "percent is %d, but a module's first deploy, or one that resets its state, applies to all keys"
              .formatted(percent));
    }
    ModuleDefinition.Version previous = versions.get(versions.size() - 2);
    ModuleDefinition.Version next = versions.getLast();
    if (next.layout() < previous.layout()) {
      throw RolloutRules.createRefusal(
          "the binary has layout %d, so it cannot take over keys of layout %d; use 'pawl module rollback'"
              .formatted(next.layout(), previous.layout()));
    } else if (!next.isLayoutInferred() && !next.acceptsLayout(previous.layout())) {
      throw RolloutRules.createRefusal(
          "the binary has layout %d, and does not convert layout %d, which the other keys would keep; export on_upgrade and an oldest_state_version of %d"
              .formatted(next.layout(), previous.layout(), previous.layout()));
    } else if (!catalog.isEnabled(ClusterFeature.ROLLOUTS)) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "a rollout needs a release after 0.1.0 on every node");
    }
    long runningCount =
        catalog.getStreams(authorize(target)).stream()
            .flatMap(stream -> stream.definition().modules().stream())
            .filter(module -> module.findRunningRollout() != null)
            .count();
    Checks.requireRoom((int) runningCount, MAX_ROLLOUTS_PER_TENANT, "running rollouts per tenant");
    return setRollout(
        target,
        new Rollout(next.number(), previous.number(), percent, Rollout.State.RUNNING, null));
  }

  Deployment promoteRollout(PromoteRollout request) {
    ModuleDefinition module = getModule(getStream(request), request.module());
    return setRollout(
        request, RolloutRules.promoteRollout(module, request.version(), request.percent()));
  }

  /** {@code stopReason} is null unless the cluster itself ends the rollout. */
  Deployment abortRollout(AbortRollout request, @Nullable String stopReason, long nowMillis) {
    requireUnforced(request.isForced());
    StreamRow stream = getStream(request);
    ModuleDefinition module = getModule(stream, request.module());
    int targetNumber = RolloutRules.getAbortTarget(module, request.version());
    Rollout running = module.findRunningRollout();
    if (running != null) {
      module = endRollout(module, running.toRolledBack(stopReason));
    }
    return restoreVersion(stream, module, targetNumber, nowMillis);
  }

  private ModuleDefinition endRollout(ModuleDefinition module, Rollout rolledBack) {
    if (!catalog.isEnabled(ClusterFeature.ABORTED_VERSIONS)) {
      return module.withRollout(rolledBack);
    }
    // After a restore, more than one version may follow the rollout's previous one.
    return module
        .withRollout(rolledBack)
        .withVersions(
            module.versions().stream()
                .map(it -> it.number() > rolledBack.previousVersion() ? it.toAborted() : it)
                .toList());
  }

  private Deployment setRollout(ModuleChange target, Rollout rollout) {
    StreamRow stream = getStream(target);
    ModuleDefinition module = getModule(stream, target.module());
    return rollout.equals(module.lastRollout())
        ? new Deployment(module, false)
        : putModule(stream, module.withRollout(rollout));
  }

  /** Returns a stream with this transaction's changes. */
  private StreamRow getStream(ModuleChange target) {
    return Checks.getStream(transaction.getCatalog(), principal, target.tenant(), target.stream());
  }

  Deployment setConfig(SetModuleConfig request, ValidModule valid, long nowMillis) {
    requireUnchanged(request, valid);
    // Also if the rollout has this configuration, since only its share of the keys does.
    RolloutRules.requireNoneRunning(getModule(getStream(request), request.module()));
    return addCode(request, valid, /* resetState= */ false, nowMillis);
  }

  /** Another change may have replaced the part of a source that came from the catalog. */
  private void requireUnchanged(ModuleChange target, ValidModule valid) {
    CodeId code = valid.code().id();
    String inheritedSha256 =
        switch (target) {
          case DeployModule deploy ->
              deploy.config() == null ? code.configSha256() : CodeId.NO_CONFIG;
          default -> code.sha256();
        };
    if (!getInheritance(target).equals(new Inheritance(valid.source().level(), inheritedSha256))) {
      throw new PawlException(
          ErrorCode.CHANGE_EXPIRED,
          "the module's binary or configuration changed while this request was validated");
    }
  }

  private Deployment addCode(
      ModuleChange target, ValidModule valid, boolean resetState, long nowMillis) {
    TenantRow tenant = authorize(target);
    StreamRow stream = catalog.findStreamRow(target.tenant(), target.stream());
    if (stream == null) {
      stream =
          createStream(
              tenant,
              target.stream(),
              target instanceof DeployModule deploy ? deploy.sliceCount() : null);
    }
    ModuleDefinition previous = findModule(stream, target.module());
    if (previous != null && !resetState && VersionRules.isCurrent(previous, valid.code())) {
      return new Deployment(previous, false);
    }
    int number = previous == null ? 1 : getNextVersionNumber(previous);
    ModuleDefinition base =
        previous == null || resetState
            ? new ModuleDefinition(
                transaction.allocateObjectId(),
                target.module(),
                List.of(),
                null,
                getFirstId(previous))
            : previous;
    RolloutRules.requireNoneRunning(base);
    CodeId code = valid.code().id();
    if (!valid.isStaged()) {
      putBinary(code.sha256(), valid.source().wasm());
      if (code.hasConfig()) {
        putBinary(code.configSha256(), valid.source().config());
      }
    }
    Deployment deployment =
        addVersion(
            stream,
            base,
            target instanceof SetModuleConfig
                ? VersionRules.createConfigChange(
                    base.getCurrentVersion(), number, valid.code(), nowMillis)
                : createDeploy(base.versions(), number, valid, nowMillis));
    requireModuleQuota(tenant);
    return deployment;
  }

  private ModuleDefinition.Version createDeploy(
      List<ModuleDefinition.Version> versions, int number, ValidModule valid, long nowMillis) {
    if (catalog.isEnabled(ClusterFeature.DECLARED_LAYOUTS)) {
      return VersionRules.createDeploy(versions, number, valid.code(), nowMillis);
    } else if (StateVersions.isDeclaredIn(valid.source().wasm())) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "a module that exports state_version needs cluster version %d; finish the upgrade of every node"
              .formatted(ClusterFeature.DECLARED_LAYOUTS.getVersion()));
    }
    return InferredLayouts.createDeploy(versions, number, valid.code(), nowMillis);
  }

  private static void requireUnforced(boolean isForced) {
    if (isForced) {
      throw RolloutRules.createRefusal(
          "a rollback cannot be forced; to convert states back, deploy a binary with a higher state_version and an on_upgrade");
    }
  }

  /** Returns the {@link ModuleDefinition#firstId} of the module that replaces {@code previous}. */
  private int getFirstId(@Nullable ModuleDefinition previous) {
    if (previous == null || !catalog.isEnabled(ClusterFeature.TARGET_CHECKS)) {
      return 0;
    }
    return previous.versions().getFirst().number() == 1 ? previous.id() : previous.firstId();
  }

  private void putBinary(String sha256, byte[] bytes) {
    if (catalog.findBinary(sha256) == null) {
      transaction.put(new BinaryRow(sha256, bytes));
    }
  }

  /** Adds no binary, so a tenant that is over its quota can still roll back. */
  Deployment rollBack(RollBackModule request, long nowMillis) {
    requireUnforced(request.isForced());
    StreamRow stream = getStream(request);
    ModuleDefinition module = getModule(stream, request.module());
    Rollout running = module.findRunningRollout();
    if (running != null
        && (request.version() == 0 || request.version() == running.previousVersion())) {
      module = endRollout(module, running.toRolledBack(null));
    }
    int currentNumber = module.getCurrentVersion().number();
    if (request.currentVersion() != 0
        && request.currentVersion() != currentNumber
        && VersionRules.createRollback(module, currentNumber + 1, request.version(), nowMillis)
            .isPresent()) {
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH,
          "module %s went from version %d to %d after this request began, so the request left it unchanged"
              .formatted(module.name(), request.currentVersion(), currentNumber));
    }
    return restoreVersion(stream, module, request.version(), nowMillis);
  }

  private Deployment restoreVersion(
      StreamRow stream, ModuleDefinition module, int targetNumber, long nowMillis) {
    RolloutRules.requireNoneRunning(module);
    Optional<ModuleDefinition.Version> version =
        VersionRules.createRollback(module, getNextVersionNumber(module), targetNumber, nowMillis);
    return version.isEmpty()
        ? new Deployment(module, false)
        : addVersion(stream, module, version.get());
  }

  private int getNextVersionNumber(ModuleDefinition module) {
    return transaction.allocateVersionNumber(module.id(), module.getCurrentVersion().number());
  }

  private Deployment addVersion(
      StreamRow stream, ModuleDefinition base, ModuleDefinition.Version version) {
    // A deploy leaves room for its rollback.
    Checks.requireRoom(
        base.versions().size() + (version.isRollback() ? 0 : 1),
        MAX_VERSIONS_PER_MODULE,
        "retained versions per module");
    return putModule(
        stream, base.withVersions(VersionRules.expireConfigs(append(base.versions(), version))));
  }

  /** Puts {@code module} into the stream, replacing the module of that name. */
  private Deployment putModule(StreamRow stream, ModuleDefinition module) {
    List<ModuleDefinition> modules = new ArrayList<>(stream.definition().modules());
    ModuleDefinition previous = findModule(stream, module.name());
    if (previous == null) {
      Checks.requireRoom(modules.size(), Limits.MAX_MODULES_PER_STREAM, "modules per stream");
      modules.add(module);
    } else {
      modules.set(modules.indexOf(previous), module);
    }
    transaction.put(stream.withModules(modules));
    return new Deployment(module, true);
  }

  Done removeModule(RemoveModule request) {
    StreamRow stream = Checks.getStream(catalog, principal, request.tenant(), request.stream());
    List<ModuleDefinition> modules = new ArrayList<>(stream.definition().modules());
    ModuleDefinition module = getModule(stream, request.module());
    modules.remove(module);
    transaction.addRemoval(module.describeRemoval(stream.definition().id()));
    transaction.put(stream.withModules(modules));
    return new Done();
  }

  Done removeStream(String tenant, String stream) {
    StreamRow row = Checks.getStream(catalog, principal, tenant, stream);
    transaction.delete(row);
    TenantRow owner = requireNonNull(catalog.findTenant(tenant));
    PartitionSet former = owner.formerPartitions();
    if (former != null) {
      transaction.put(
          owner.withFormerPartitions(
              former.withPartitions(catalog.getStreamPartitions(row.definition().id()))));
    }
    return new Done();
  }

  StreamDefinition describeStream(String tenant, String stream) {
    return Checks.getStream(catalog, principal, tenant, stream).definition();
  }

  Streams listStreams(@Nullable String tenant) {
    Collection<StreamRow> rows =
        tenant == null
            ? catalog.getStreams()
            : catalog.getStreams(Checks.getTenant(catalog, principal.widenToTenant(), tenant));
    return new Streams(
        rows.stream()
            .map(StreamRow::definition)
            .filter(stream -> principal.canReach(stream))
            .filter(stream -> !catalog.isRestoring(stream.id()))
            .toList());
  }

  private StreamRow createStream(TenantRow tenant, String name, @Nullable Integer sliceCount) {
    Checks.requireRoom(
        catalog.getStreams(tenant).size(), MAX_STREAMS_PER_TENANT, "streams per tenant");
    List<Subscription> subscriptions =
        catalog.getSubscriptionRows().stream().anyMatch(SubscriptionRow::replacesDefault)
            ? List.of()
            : List.of(new Subscription(transaction.allocateObjectId(), Subscription.DEFAULT_NAME));
    return new StreamRow(
        new StreamDefinition(
                transaction.allocateStreamId(),
                tenant.id(),
                tenant.name(),
                name,
                false,
                List.of(),
                subscriptions)
            .withSlices(
                catalog.planSlices(requireNonNullElse(sliceCount, catalog.getPartitionCount()))));
  }

  /**
   * Counts each distinct pair of a binary and a configuration. An active version's binary counts as
   * its image, if that is larger.
   */
  static long computeModuleBytes(Catalog catalog, TenantRow tenant) {
    Map<CodeId, Integer> sizesByCode = new HashMap<>();
    long expiredCount = 0;
    for (StreamRow stream : catalog.getStreams(tenant)) {
      for (ModuleDefinition module : stream.definition().modules()) {
        for (ModuleDefinition.Version version : module.versions()) {
          if (version.isExpired()) {
            expiredCount++;
          } else {
            int imageBytes = module.isActive(version) ? version.imageBytes() : 0;
            sizesByCode.merge(
                version.getCodeId(),
                Math.max(version.sizeBytes(), imageBytes) + version.configBytes(),
                Math::max);
          }
        }
      }
    }
    return expiredCount * EXPIRED_VERSION_BYTES
        + sizesByCode.values().stream().mapToLong(Integer::longValue).sum();
  }

  private void requireModuleQuota(TenantRow tenant) {
    long totalBytes = computeModuleBytes(transaction.getCatalog(), tenant);
    if (totalBytes > tenant.quotas().moduleBytes()) {
      throw new PawlException(
          ErrorCode.QUOTA_EXCEEDED,
          ("tenant %s would retain %d bytes of modules, over its moduleBytes quota of %d; remove a"
                  + " module, reset its state to drop its old versions, or raise the quota")
              .formatted(tenant.name(), totalBytes, tenant.quotas().moduleBytes()));
    }
  }

  private static ModuleDefinition getModule(StreamRow stream, String name) {
    Checks.requireName("module", name);
    ModuleDefinition module = findModule(stream, name);
    if (module == null) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "module %s/%s/%s does not exist"
              .formatted(stream.definition().tenant(), stream.definition().name(), name));
    }
    return module;
  }

  private static @Nullable ModuleDefinition findModule(StreamRow stream, String name) {
    return stream.definition().modules().stream()
        .filter(module -> module.name().equals(name))
        .findAny()
        .orElse(null);
  }

  private static <T> List<T> append(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }
}
