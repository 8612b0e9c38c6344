package dev.pawl.protocol;

/** A request that any node answers by itself, from its copy of the catalog. */
public sealed interface NodeRequest<R extends Record> extends Request<R> {
  /** Opens a connection. The client sends nothing else until the reply. */
  record Hello(int protocolVersion, String token) implements NodeRequest<Welcome> {}

  /** The reply to {@link Hello}. Clients take source epochs from {@code timeMillis}. */
  record Welcome(int nodeId, long timeMillis, Principal principal) {}

  /** Shows that the node is alive. */
  record Ping() implements NodeRequest<Done> {}

  /** Fails with {@link ErrorCode#NOT_INITIALIZED} until the node has a catalog. */
  record GetRouting() implements NodeRequest<Routing> {}

  /**
   * Finds a stream's id while the catalog has no leader. The answer may be stale, so clients ask
   * {@link CatalogRequest.DescribeStream} first.
   */
  record FindStream(String tenant, String stream) implements NodeRequest<StreamDefinition> {}
}
