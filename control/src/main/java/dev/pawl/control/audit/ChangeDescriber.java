package dev.pawl.control.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Row.TokenRow;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.CatalogRequest.AcceptLoss;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.DiscardRestore;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.ModuleChange;
import dev.pawl.protocol.CatalogRequest.PromoteRollout;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.ResumeTokens;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.RollBackModule;
import dev.pawl.protocol.CatalogRequest.SetDefaultQuotas;
import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.CatalogRequest.SetNodeAddress;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.CatalogRequest.SetWebhook;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.CatalogRequest.UpgradeCluster;
import dev.pawl.protocol.Ledger.KeyDigest;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeRequest.AcceptTime;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.EvictInstances;
import dev.pawl.protocol.PartitionRequest.MigrateInstances;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.protocol.values.AuditEntry.Actor;
import dev.pawl.protocol.values.Webhook;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns each kind of administrative request into the text of its audit entry. */
public final class ChangeDescriber {
  /**
   * What a request does.
   *
   * @param tenantId that of its target, or {@link Principal#ALL_TENANTS} if it has none
   * @param stream its target's, if that is known by id
   * @param isStep whether one command sends many such requests, which share one entry
   */
  public record Description(
      int tenantId,
      @Nullable StreamDefinition stream,
      String action,
      String target,
      String detail,
      boolean isStep) {
    private static final int MAX_TEXT_LENGTH = 256;

    /** A refused request may have any text. */
    public AuditEntry.Change toChange(Actor actor, String result) {
      return new AuditEntry.Change(actor, action, sanitize(target), sanitize(detail), result);
    }

    private static String sanitize(String text) {
      return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)).replaceAll("[^ -~]", "?");
    }

    private Description withDetail(String newDetail) {
      return new Description(tenantId, stream, action, target, newDetail, isStep);
    }

    private Description asStep() {
      return new Description(tenantId, stream, action, target, detail, true);
    }
  }

  /** The requests to a partition that {@link #describe} knows. */
  public static final List<Class<? extends PartitionRequest<?>>> PARTITION_TYPES =
      List.of(
          ChangeInstance.class,
          PutInstances.class,
          EraseKey.class,
          ResubmitDeadLetter.class,
          DeleteSource.class,
          RebuildInstances.class,
          EvictInstances.class,
          MigrateInstances.class);

  private final Catalog catalog;

  /** {@code catalog} has the objects that the requests name. */
  public ChangeDescriber(Catalog catalog) {
    this.catalog = catalog;
  }

  /** {@code tokenId} is null for {@code operator-token}. */
  public Actor findActor(@Nullable String tokenId) {
    if (tokenId == null) {
      return Actor.OPERATOR;
    }
    TokenRow row = catalog.findToken(tokenId);
    return new Actor(tokenId, row == null ? null : row.token().name());
  }

  /**
   * Returns null for a request that is no administrative change.
   *
   * @param result the catalog's reply, if it has applied the request
   */
  public @Nullable Description describe(Request<?> request, @Nullable Record result) {
    return switch (request) {
      case CreateTenant it -> inTenant("tenant create", it.tenant());
      // The tenant's own log goes with it.
      case RemoveTenant it -> inCluster("tenant remove", it.tenant());
      case AcceptLoss it -> inTenant("tenant accept-loss", it.tenant());
      case SetQuotas it -> inTenant("tenant quota", it.tenant()).withDetail(format(it.limits()));
      case SetDefaultQuotas it -> inCluster("tenant quota", "").withDetail(format(it.limits()));
      case CreateToken it -> describeNewToken(it, result);
      case RevokeToken it -> describeToken("token revoke", it.tokenId());
      case ResumeTokens(String tenant, String tokenId, _) ->
          tokenId == null
              ? inTenant("token resume", tenant)
              : describeToken("token resume", tokenId);
      case DeployModule it ->
          describeVersion(
              "module deploy",
              it,
              result,
              it.resetState() ? "state reset" : "",
              it.percent() == null ? "" : it.percent() + "% of the keys");
      case SetModuleConfig it -> describeVersion("module config", it, result);
      case RollBackModule it -> describeVersion("module rollback", it, result);
      case AbortRollout it -> describeVersion("module abort", it, result);
      case PromoteRollout it ->
          inModule("module promote", it).withDetail(it.percent() + "% of the keys");
      case RemoveModule it -> inModule("module remove", it);
      case RemoveStream it -> inTenant("stream remove", it.tenant(), it.stream());
      case CreateSubscription it -> describeSubscription(it, "");
      case SetWebhook(CreateSubscription create, Webhook webhook, boolean rotatesSecret) ->
          describeSubscription(
              create,
              joinParts(
                  "webhook "
                      + (webhook.hasValidUrl() ? webhook.getOrigin() : "with an invalid URL"),
                  rotatesSecret ? "secret rotated" : ""));
      case DeleteSubscription it -> inStream("subscription delete", it.streamId(), it.name());
      case AddNodes it -> onNodes("node add", it.nodes().stream().map(NodeSpec::id).toList());
      case DrainNodes it ->
          onNodes("node drain", it.nodeIds()).withDetail(it.isDraining() ? "" : "canceled");
      case RemoveNodes it -> onNodes("node remove", it.nodeIds());
      case SetNodeAddress it ->
          onNodes("node set-address", List.of(it.nodeId())).withDetail(it.address());
      case UpgradeCluster _ -> inCluster("cluster upgrade", "");
      case AddPartitions it ->
          inCluster("cluster add-partitions", "").withDetail(it.totalCount() + " in total");
      case BeginRestore it ->
          inCluster(
                  "backup restore",
                  it.tenants().stream().map(tenant -> tenant.name()).collect(joining(" ")))
              .withDetail("begun, tenant count " + (it.tenants().size() + it.laterTenantCount()));
      case FinishRestore _ -> inCluster("backup restore", "").withDetail("finished");
      case DiscardRestore _ -> inCluster("backup restore", "").withDetail("discarded");
      case ProceedWithout it ->
          onNodes("cluster proceed-without", it.nodeIds())
              .withDetail(it.acceptsDataLoss() ? "data loss accepted" : "")
              .asStep();
      case AcceptTime _ -> inCluster("cluster accept-time", "").asStep();
      case PartitionRequest<?> it -> describePartitionChange(it);
      default -> null;
    };
  }

  private @Nullable Description describePartitionChange(PartitionRequest<?> request) {
    return switch (request) {
      case ChangeInstance it ->
          onKey(
              "instance " + it.change().name().toLowerCase(Locale.ROOT),
              it.streamId(),
              it.module(),
              it.key());
      case PutInstances it when it.instances().size() == 1 ->
          onKey("instance put", it.streamId(), it.module(), it.instances().getFirst().key());
      case PutInstances it -> inStream("instance import", it.streamId(), it.module()).asStep();
      case EraseKey it -> onKey("key erase", it.streamId(), "", it.key());
      case ResubmitDeadLetter it ->
          inStream(
                  it.isDiscarded() ? "dead-letter discard" : "dead-letter resubmit",
                  it.streamId(),
                  "")
              .asStep();
      case DeleteSource it -> inStream("source delete", it.streamId(), "").asStep();
      case RebuildInstances it when !it.isDryRun() ->
          onKey("instance rebuild", it.streamId(), it.module(), it.key()).asStep();
      case EvictInstances it -> onKey("instance evict", it.streamId(), it.module(), null).asStep();
      case MigrateInstances it -> inStream("module migrate", it.streamId(), it.module()).asStep();
      default -> null;
    };
  }

  private Description describeNewToken(CreateToken request, @Nullable Record result) {
    Description description = inTenant("token create", request.tenant());
    return result instanceof Token token ? description.withDetail(format(token)) : description;
  }

  private Description describeToken(String action, String tokenId) {
    TokenRow row = catalog.findToken(tokenId);
    // What names no token may be a mistyped secret.
    return row == null
        ? inCluster(action, "")
        : inTenant(action, row.token().tenant()).withDetail(format(row.token()));
  }

  private Description describeVersion(
      String action, ModuleChange change, @Nullable Record result, String... options) {
    if (!(result instanceof Deployment deployment)) {
      return inModule(action, change);
    }
    ModuleDefinition.Version version = deployment.module().getCurrentVersion();
    return inModule(action, change)
        .withDetail(
            joinParts(
                "version " + version.number(), "sha256 " + version.sha256(), joinParts(options)));
  }

  private Description describeSubscription(CreateSubscription request, String detail) {
    return inStream("subscription create", request.streamId(), request.name())
        .withDetail(joinParts(detail, request.replacesDefault() ? "replaces default" : ""));
  }

  /** Any key may be erased later, so each appears only as its keyed hash. */
  private Description onKey(String action, int streamId, String module, @Nullable String key) {
    return inStream(action, streamId, module)
        .withDetail(
            key == null
                ? "all keys"
                : "key hash "
                    + KeyDigest.compute(catalog.getPartitioner(), streamId, key.getBytes(UTF_8))
                        .formatHex());
  }

  private static Description onNodes(String action, List<Integer> nodeIds) {
    return inCluster(action, nodeIds.stream().map(String::valueOf).collect(joining(" ")));
  }

  private static Description inCluster(String action, String target) {
    return new Description(Principal.ALL_TENANTS, null, action, target, "", false);
  }

  private Description inModule(String action, ModuleChange change) {
    return inTenant(action, change.tenant(), change.stream(), change.module());
  }

  private Description inTenant(String action, @Nullable String tenant, String... names) {
    if (tenant == null) {
      return inCluster(action, "");
    }
    TenantRow row = catalog.findTenant(tenant);
    return new Description(
        row == null ? Principal.ALL_TENANTS : row.id(),
        null,
        action,
        Stream.concat(Stream.of(tenant), Stream.of(names)).collect(joining("/")),
        "",
        false);
  }

  private Description inStream(String action, int streamId, String name) {
    StreamDefinition stream = catalog.findStream(streamId);
    if (stream == null) {
      return inCluster(action, name);
    }
    String path = stream.tenant() + "/" + stream.name() + (name.isEmpty() ? "" : "/" + name);
    return new Description(stream.tenantId(), stream, action, path, "", false);
  }

  private static String format(List<Quotas.Limit> limits) {
    return limits.stream()
        .map(limit -> limit.kind().getFieldName() + " " + limit.value())
        .collect(joining(", "));
  }

  private static String format(Token token) {
    Long expiryMillis = token.expiresAtMillis();
    return joinParts(
        "token " + token.id(),
        "role " + token.role().name().toLowerCase(Locale.ROOT),
        token.name() == null ? "" : "name " + token.name(),
        token.stream() == null ? "" : "stream " + token.stream(),
        expiryMillis == null ? "" : "expires " + Instant.ofEpochMilli(expiryMillis));
  }

  private static String joinParts(String... parts) {
    return Stream.of(parts).filter(part -> !part.isEmpty()).collect(joining(", "));
  }
}
