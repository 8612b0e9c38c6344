package dev.pawl.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.config.Pools;
import dev.pawl.server.core.Node;
import dev.pawl.server.http.metrics.Metrics;
import dev.pawl.server.http.metrics.ReplicaSampler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes requests. Those under {@code /v1} go to the cluster with the id of the caller's token, so
 * this package decides no permission but those for sends and metrics. Thread-safe.
 */
final class Api {
  private static final Logger LOG = LoggerFactory.getLogger(Api.class);

  private final List<Route> routes;

  Api(Node node, GatewayClient gateway, ReplicaSampler sampler, Metrics metrics, Pools pools) {
    HandlerBinder binder = new HandlerBinder(node, gateway, pools);
    routes =
        Stream.of(
                SendEndpoint.createRoutes(binder),
                new OutputEndpoints(pools).createRoutes(binder),
                SubscriptionEndpoints.createRoutes(binder),
                InstanceEndpoints.createRoutes(binder),
                BacktestEndpoint.createRoutes(binder),
                DiagnosticEndpoints.createRoutes(binder),
                SourceEndpoints.createRoutes(binder),
                ClusterEndpoints.createRoutes(binder),
                new ServerEndpoints(node, sampler, metrics, binder).createRoutes(),
                CatalogEndpoints.createRoutes(binder),
                QuotaEndpoints.createRoutes(binder),
                AuditEndpoints.createRoutes(binder),
                NodeEndpoints.createRoutes(binder))
            .flatMap(List::stream)
            .toList();
  }

  List<Route> getRoutes() {
    return routes;
  }

  void handle(Exchange exchange) throws IOException {
    handle(exchange, routes);
  }

  static void handle(Exchange exchange, List<Route> routes) throws IOException {
    try {
      dispatch(exchange, routes);
    } catch (RuntimeException e) {
      // No handler has run, so the request had no effect.
      reportFailure(exchange, toPawlException(e), /* isRepeatable= */ true);
    }
  }

  private static void dispatch(Exchange exchange, List<Route> routes) throws IOException {
    List<String> path = exchange.parsePath();
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Map<String, String> parameters = route.matchPath(path);
      if (parameters == null) {
        continue;
      }
      if (route.method().equals(exchange.isHead() ? "GET" : exchange.getMethod())) {
        exchange.setPathParameters(parameters);
        runRoute(route, exchange);
        return;
      }
      allowedMethods.add(route.method().equals("GET") ? "GET, HEAD" : route.method());
    }
    if (allowedMethods.isEmpty()) {
      throw new PawlException(ErrorCode.NOT_FOUND, "unknown path; /openapi.yaml lists the paths");
    }
    String allowed = String.join(", ", allowedMethods);
    FullHttpResponse response =
        Problems.createResponse(
            Problems.describeProblem(
                HttpResponseStatus.METHOD_NOT_ALLOWED,
                "METHOD_NOT_ALLOWED",
                "the path supports " + allowed));
    response.headers().set(HttpHeaderNames.ALLOW, allowed);
    exchange.respond(response);
  }

  private static void runRoute(Route route, Exchange exchange) throws IOException {
    route.requireKnownInputs(exchange);
    String precondition = route.findPrecondition(exchange);
    if (precondition == null) {
      try {
        route.handler().handle(exchange);
      } catch (RuntimeException e) {
        PawlException error = toPawlException(e);
        if (error.getCode() == ErrorCode.INTERNAL && !route.isRead()) {
          error = error.toUnknownOutcome("the request may have taken effect");
        }
        boolean hasIdentity =
            exchange.hasHeader(SendEndpoint.IDEMPOTENCY_KEY_HEADER)
                || Route.hasParameter("change_id").test(exchange);
        reportFailure(exchange, error, hasIdentity || route.isRepeatable().test(exchange));
      }
      return;
    }
    exchange.respond(
        Problems.createResponse(
            Problems.describeProblem(
                HttpResponseStatus.PRECONDITION_FAILED,
                "PRECONDITION_FAILED",
                "the header %s is not supported; a put of an instance takes the query parameter if_etag, and a reset or delete if_generation"
                    .formatted(precondition))));
  }

  private static PawlException toPawlException(RuntimeException error) {
    if (error instanceof PawlException expected) {
      return expected;
    }
    LOG.error("An HTTP request failed unexpectedly", error);
    return new PawlException(ErrorCode.INTERNAL, "the node's log has the cause");
  }

  private static void reportFailure(Exchange exchange, PawlException error, boolean isRepeatable)
      throws IOException {
    ObjectNode problem = Problems.describeFailure(error.toFailure(), isRepeatable);
    if (exchange.isStreaming()) {
      exchange.writeEvents("event: problem\ndata: " + problem + "\n\n");
    } else {
      exchange.respond(Problems.createResponse(problem));
    }
  }
}
