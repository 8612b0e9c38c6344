package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.CatalogRequest.AcceptLoss;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.ModuleChange;
import dev.pawl.protocol.CatalogRequest.PromoteRollout;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetWebhook;
import dev.pawl.protocol.CatalogRequest.StreamChange;
import dev.pawl.protocol.CatalogRequest.TenantChange;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.values.ChangeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed change away from an object that took its target's name after the change began.
 *
 * <p>The name was then free at some moment of the change, so the answer is {@link
 * ErrorCode#NOT_FOUND}. Where that would be untrue, or a deploy would create the object, it is
 * {@link ErrorCode#GENERATION_MISMATCH}.
 */
final class StaleTargetCheck {
  private StaleTargetCheck() {}

  /** The errors reveal that an object exists, so check the token's scope first. */
  static void requireOriginals(
      Catalog catalog, CatalogRequest<?> request, ChangeId changeId, Record result) {
    if (request instanceof TenantChange change && change.tenant() != null) {
      TenantRow tenant = catalog.findTenant(change.tenant());
      if (tenant != null && tenant.id() > changeId.lastObjectId()) {
        throw createRefusal(ErrorCode.NOT_FOUND, "tenant " + tenant.name());
      }
    }
    switch (request) {
      case DeployModule deploy ->
          requireDeployTarget(catalog, deploy, changeId, ((Deployment) result).isChanged());
      case AcceptLoss _ when catalog.getLossesVersion() > changeId.position() ->
          throw new PawlException(
              ErrorCode.GENERATION_MISMATCH,
              "a loss was checked after this request began, so the request released no stream");
      case StreamChange change -> requireOriginalStream(catalog, change, changeId);
      case DeleteSubscription delete ->
          requireOriginalSubscription(
              findSubscription(catalog, delete.streamId(), delete.name()),
              changeId,
              ErrorCode.NOT_FOUND);
      case CreateSubscription create
          when create.replacesDefault() && create.streamId() != PartitionRequest.ALL_STREAMS ->
          requireOriginalSubscription(
              findSubscription(catalog, create.streamId(), Subscription.DEFAULT_NAME),
              changeId,
              ErrorCode.GENERATION_MISMATCH);
      case SetWebhook(CreateSubscription create, _, _) -> {
        requireOriginals(catalog, create, changeId, result);
        requireOriginalSubscription(
            findSubscription(catalog, create.streamId(), create.name()),
            changeId,
            ErrorCode.GENERATION_MISMATCH);
      }
      default -> {}
    }
    if ((request instanceof RollBackModule
            || request instanceof PromoteRollout
            || request instanceof AbortRollout)
        && result instanceof Deployment(ModuleDefinition module, boolean isChanged)
        && isChanged
        && catalog.getRecentChanges().hasLaterVersion(module.id(), changeId)) {
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH,
          "module %s may have got a new version after this request began, so the request left it unchanged"
              .formatted(module.name()));
    }
  }

  static @Nullable ModuleDefinition findModule(StreamDefinition stream, String name) {
    return stream.modules().stream()
        .filter(module -> module.name().equals(name))
        .findAny()
        .orElse(null);
  }

  static @Nullable Subscription findSubscription(Catalog catalog, int streamId, String name) {
    return getSubscriptions(catalog, streamId).stream()
        .filter(subscription -> subscription.name().equals(name))
        .findAny()
        .orElse(null);
  }

  /** Concurrent first deploys of one binary all succeed, because the later ones change nothing. */
  private static void requireDeployTarget(
      Catalog catalog, DeployModule deploy, ChangeId changeId, boolean isChanged) {
    StreamDefinition stream = catalog.findStream(deploy.tenant(), deploy.stream());
    ModuleDefinition module = stream == null ? null : findModule(stream, deploy.module());
    boolean isStreamGone =
        changeId.didStreamExist() && (stream == null || stream.id() > changeId.lastStreamId());
    boolean isOtherModule =
        module == null ? changeId.didModuleExist() : module.id() > changeId.lastObjectId();
    if (isChanged && (isStreamGone || isOtherModule)) {
      throw new PawlException(
          ErrorCode.GENERATION_MISMATCH,
          "module %s/%s/%s or its stream was created, reset or removed after this request began, so the request changed nothing"
              .formatted(deploy.tenant(), deploy.stream(), deploy.module()));
    }
  }

  private static void requireOriginalStream(
      Catalog catalog, StreamChange change, ChangeId changeId) {
    StreamDefinition stream = catalog.findStream(change.tenant(), change.stream());
    if (stream == null) {
      return;
    }
    String path = stream.tenant() + "/" + stream.name();
    if (stream.id() > changeId.lastStreamId()) {
      throw createRefusal(ErrorCode.NOT_FOUND, "stream " + path);
    }
    ModuleDefinition module =
        change instanceof ModuleChange target ? findModule(stream, target.module()) : null;
    if (module != null && module.id() > changeId.lastObjectId()) {
      // A reset gives the module a new id too, but continues its version numbers.
      boolean wasReset = module.versions().getFirst().number() > 1;
      throw createRefusal(
          wasReset ? ErrorCode.GENERATION_MISMATCH : ErrorCode.NOT_FOUND,
          "module " + path + "/" + module.name());
    }
  }

  private static void requireOriginalSubscription(
      @Nullable Subscription subscription, ChangeId changeId, ErrorCode code) {
    if (subscription != null && subscription.id() > changeId.lastObjectId()) {
      throw createRefusal(code, "subscription " + subscription.name());
    }
  }

  private static List<Subscription> getSubscriptions(Catalog catalog, int streamId) {
    if (streamId == PartitionRequest.ALL_STREAMS) {
      return catalog.getClusterSubscriptions();
    }
    StreamDefinition stream = catalog.findStream(streamId);
    return stream == null ? List.of() : stream.subscriptions();
  }

  private static PawlException createRefusal(ErrorCode code, String object) {
    return new PawlException(
        code, object + " was created after this request began, so the request left it unchanged");
  }
}
