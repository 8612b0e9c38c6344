package dev.pawl.server.http;

import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.server.config.Pools;
import dev.pawl.server.core.Authentication;
import dev.pawl.server.core.Node;
import dev.pawl.server.rendering.Row;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BiFunction;

/** Adapts an endpoint to a {@link Route.Handler} that authenticates and admits the request. */
final class HandlerBinder {
  private static final String BEARER_PREFIX = "Bearer ";

  /** A handler that calls the cluster. */
  interface ClientHandler {
    void handle(Exchange exchange, TokenClient client) throws IOException;
  }

  /** A handler that calls the cluster's {@link Admin}, and has a complete response. */
  interface AdminHandler {
    FullHttpResponse handle(Exchange exchange, Admin admin) throws IOException;
  }

  private final Node node;
  private final GatewayClient gateway;
  private final ResponseMemory responses;

  HandlerBinder(Node node, GatewayClient gateway, Pools pools) {
    this.node = node;
    this.gateway = gateway;
    responses = new ResponseMemory(pools.httpResponses());
  }

  Route.Handler bindClient(ClientHandler handler) {
    return exchange ->
        handler.handle(exchange, new TokenClient(gateway, node, authenticate(exchange)));
  }

  /** No partition sees a send that this node refuses, so the node has their timers held. */
  Route.Handler bindSend(ClientHandler handler) {
    return exchange -> {
      Authentication authentication = checkToken(exchange);
      TokenClient client = new TokenClient(gateway, node, authentication);
      try {
        exchange.admit(authentication.principal());
        handler.handle(exchange, client);
      } catch (PawlException e) {
        if (e.getCode().isTemporary()) {
          client.reportRefusal(exchange);
        }
        throw e;
      }
    };
  }

  Route.Handler bindAdmin(AdminHandler handler) {
    return bindAdmin(handler, 0);
  }

  /** {@code reservedBytes} is the memory that the largest response needs while it is built. */
  Route.Handler bindAdmin(AdminHandler handler, long reservedBytes) {
    return bindClient(
        (exchange, client) ->
            responses.respond(
                exchange,
                reservedBytes,
                () -> handler.handle(exchange, client.getAdmin(exchange))));
  }

  /**
   * Like {@link #bindAdmin(AdminHandler, long)}, for a large response that is written in chunks.
   */
  Route.Handler bindChunked(BiFunction<Exchange, Admin, Row> handler, long reservedBytes) {
    return bindClient(
        (exchange, client) ->
            responses.respondInChunks(
                exchange, reservedBytes, () -> handler.apply(exchange, client.getAdmin(exchange))));
  }

  /** Binds a change to a stream that an {@code Idempotency-Key} keeps from running twice. */
  Route.Handler bindOnce(AdminHandler handler) {
    return bindAdmin(
        (exchange, admin) -> {
          if (!exchange.hasHeader(SendEndpoint.IDEMPOTENCY_KEY_HEADER)) {
            return handler.handle(exchange, admin);
          }
          FullHttpResponse response =
              admin.applyOnce(
                  exchange.getPathParameter("tenant"),
                  exchange.getPathParameter("stream"),
                  exchange.computeDigest(),
                  isEnabled(ClusterFeature.RECORDED_COMPLETIONS),
                  () -> {
                    try {
                      return handler.handle(exchange, admin);
                    } catch (IOException e) {
                      throw new UncheckedIOException(e);
                    }
                  },
                  _ -> !exchange.hasFailedSteps());
          return response == null ? Responses.createEmpty() : response;
        });
  }

  boolean isEnabled(ClusterFeature feature) {
    Definitions definitions = node.findDefinitions();
    return definitions != null && definitions.isEnabled(feature);
  }

  /** Checks the request's token, and admits the request within its tenant's share. */
  Authentication authenticate(Exchange exchange) throws IOException {
    Authentication authentication = checkToken(exchange);
    exchange.admit(authentication.principal());
    return authentication;
  }

  private Authentication checkToken(Exchange exchange) {
    Authentication authentication = PawlClient.await(node.authenticate(getBearerToken(exchange)));
    exchange.setTokenCheck(() -> node.isValid(authentication));
    return authentication;
  }

  static String getBearerToken(Exchange exchange) {
    String header = exchange.findHeader("Authorization");
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new PawlException(
          ErrorCode.UNAUTHENTICATED, "the request needs the header 'Authorization: Bearer TOKEN'");
    }
    return header.substring(BEARER_PREFIX.length()).strip();
  }
}
