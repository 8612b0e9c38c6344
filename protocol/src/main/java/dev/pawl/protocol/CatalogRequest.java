package dev.pawl.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to the leader of the catalog. */
public sealed interface CatalogRequest<R extends Record> extends Request<R> {
  /** Succeeds, with no change, if the tenant exists. */
  record CreateTenant(String tenant) implements CatalogRequest<Tenant> {}

  /** Removes a tenant with its streams, instances, outputs and tokens. */
  record RemoveTenant(String tenant) implements CatalogRequest<Done> {}

  /** Lists the tenants that the token can reach. */
  record ListTenants() implements CatalogRequest<Tenants> {}

  record SetQuotas(String tenant, Quotas quotas) implements CatalogRequest<Tenant> {}

  record Tenant(int id, String name, Quotas quotas) {}

  record Tenants(List<Tenant> tenants) {}

  /** Creates a token for one tenant or, with a null tenant, for the cluster. */
  record CreateToken(@Nullable String tenant, Principal.Role role)
      implements CatalogRequest<IssuedToken> {}

  record RevokeToken(String tokenId) implements CatalogRequest<Done> {}

  record ListTokens(@Nullable String tenant) implements CatalogRequest<Tokens> {}

  /** Only a hash of {@code secret} is stored, so it is shown once. */
  record IssuedToken(Token token, String secret) {}

  record Token(String id, @Nullable String tenant, Principal.Role role, long createdAtMillis) {}

  record Tokens(List<Token> tokens) {}

  /**
   * Deploys a module, and creates its stream if needed.
   *
   * @param changeId random, and the same in each retry, so that a retry deploys nothing twice
   */
  record DeployModule(
      String tenant, String stream, String module, byte[] wasm, boolean resetState, long changeId)
      implements CatalogRequest<ModuleDefinition> {}

  /** Deploys an earlier version's binary as a new version; 0 means the one before the current. */
  record RollBackModule(String tenant, String stream, String module, int version, long changeId)
      implements CatalogRequest<ModuleDefinition> {}

  record RemoveModule(String tenant, String stream, String module)
      implements CatalogRequest<Done> {}

  record RemoveStream(String tenant, String stream) implements CatalogRequest<Done> {}

  record DescribeStream(String tenant, String stream) implements CatalogRequest<StreamDefinition> {}

  /** Lists the streams of a tenant or, with a null tenant, all that the token can reach. */
  record ListStreams(@Nullable String tenant) implements CatalogRequest<Streams> {}

  record Streams(List<StreamDefinition> streams) {}

  /**
   * Creates a subscription that starts at the oldest retained output, or returns the existing one.
   *
   * @param streamId a stream, or {@link PartitionRequest#ALL_STREAMS}
   * @param replacesDefault also deletes the {@code default} subscription of every stream in scope,
   *     and for all streams, gives none to later streams while this subscription exists
   */
  record CreateSubscription(int streamId, String name, boolean replacesDefault)
      implements CatalogRequest<Subscription> {}

  record DeleteSubscription(int streamId, String name) implements CatalogRequest<Done> {}

  record ListSubscriptions(int streamId) implements CatalogRequest<Subscriptions> {}

  record Subscriptions(List<Subscription> subscriptions) {}

  /** Adds a running node that has no cluster. Succeeds, with no change, if it was added before. */
  record AddNode(NodeSpec node) implements CatalogRequest<Done> {}

  /**
   * Starts to move every replica off a node or, if not {@code isDraining}, lets it take replicas
   * again. It returns at once; {@link ClusterStatus.Member#assignedReplicaCount} shows the
   * progress.
   */
  record DrainNode(int nodeId, boolean isDraining) implements CatalogRequest<Done> {}

  /**
   * Drains a node, and then deletes it from the cluster. It returns at once; the node is removed
   * when {@link ClusterStatus#members} no longer lists it. Its id cannot be used again.
   */
  record RemoveNode(int nodeId) implements CatalogRequest<Done> {}

  /** Returns the number of committed changes, which a node's copy has once it is current. */
  record GetCatalogVersion() implements CatalogRequest<CatalogVersion> {}

  record CatalogVersion(long version) {}
}
