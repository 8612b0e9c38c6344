package dev.pawl.server.http;

import static dev.pawl.server.http.ResponseMemory.PAGE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.server.console.ConsoleFile;
import dev.pawl.server.core.Node;
import dev.pawl.server.http.metrics.Metrics;
import dev.pawl.server.http.metrics.ReplicaSampler;
import dev.pawl.server.http.metrics.UsageMetrics;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;

/** What the answering node serves by itself: health, metrics, the specification and the console. */
final class ServerEndpoints {
  private static final int MAX_OTHER_HOST_COUNT = 3;

  private final Node node;
  private final ReplicaSampler sampler;
  private final Metrics metrics;
  private final HandlerBinder binder;

  ServerEndpoints(Node node, ReplicaSampler sampler, Metrics metrics, HandlerBinder binder) {
    this.node = node;
    this.sampler = sampler;
    this.metrics = metrics;
    this.binder = binder;
  }

  List<Route> createRoutes() {
    return List.of(
        Route.of("GET", "/v1/caller", this::getCaller),
        Route.of("GET", "/healthz", this::checkHealth),
        Route.of("GET", "/readyz", this::checkReadiness),
        Route.of("GET", "/metrics", this::getMetrics),
        Route.of(
            "GET",
            "/metrics/usage",
            binder.bindAdmin(
                (_, admin) -> createMetricsResponse(UsageMetrics.fetchSample(admin)), PAGE_BYTES)),
        Route.of("GET", "/openapi.yaml", ServerEndpoints::getSpecification),
        Route.of("GET", "/", exchange -> getConsoleFile(exchange, "index.html")),
        Route.of(
            "GET",
            "/console/{file}",
            exchange -> getConsoleFile(exchange, exchange.getPathParameter("file"))));
  }

  private void checkHealth(Exchange exchange) throws IOException {
    sampler.getStatuses();
    exchange.respond(Responses.createJson(Responses.createObject().put("status", "alive")));
  }

  private void checkReadiness(Exchange exchange) throws IOException {
    if (node.isStopping()) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "the node is stopping");
    }
    if (node.findDefinitions() == null) {
      throw new PawlException(ErrorCode.NOT_INITIALIZED, "the node has no catalog yet");
    }
    String certificateProblem = metrics.findCertificateProblem();
    if (certificateProblem != null) {
      throw new PawlException(ErrorCode.UNAVAILABLE, certificateProblem);
    }
    if (metrics.isVolumeFull()) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "the node's volume is full");
    }
    if (!node.isCatalogCurrent()) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "the node has not caught up with the catalog");
    }
    long unreadyCount =
        sampler.getStatuses().stream()
            .filter(
                status ->
                    status.isRecovering()
                        || !status.isWarm()
                        || status.isRestoringHistory()
                        || status.awaitsPromotion()
                        || status.isSuspended()
                        || status.isDiskStalled()
                        || status.leaderId() == 0)
            .count();
    if (unreadyCount > 0) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          unreadyCount
              + " replicas are recovering, are warming up, are copying history, are demoted, cannot commit or have no leader");
    }
    exchange.respond(Responses.createJson(Responses.createObject().put("status", "ready")));
  }

  private void getMetrics(Exchange exchange) throws IOException {
    try {
      binder.authenticate(exchange).principal().require(Principal.Role.READ, Principal.ALL_TENANTS);
    } catch (PawlException e) {
      // Without a majority no token can be checked. /readyz tells anyone as much as this sample.
      String sample =
          e.getCode() == ErrorCode.UNAVAILABLE ? metrics.formatLeaderlessSample() : null;
      if (sample == null) {
        throw e;
      }
      exchange.respond(createMetricsResponse(sample));
      return;
    }
    exchange.respond(createMetricsResponse(metrics.formatSample()));
  }

  private static FullHttpResponse createMetricsResponse(String sample) {
    return Responses.createText(
        HttpResponseStatus.OK, "text/plain; version=0.0.4; charset=utf-8", sample);
  }

  private void getCaller(Exchange exchange) throws IOException {
    Principal principal = binder.authenticate(exchange).principal();
    var caller = Responses.createObject();
    var otherHosts = caller.putArray("other_hosts");
    node.listOtherHosts().stream().limit(MAX_OTHER_HOST_COUNT).forEach(otherHosts::add);
    exchange.respond(
        Responses.createJson(
            caller
                .put("role", principal.role().name().toLowerCase(Locale.ROOT))
                .put("is_cluster_wide", principal.canReach(Principal.ALL_TENANTS))
                .put("stream", principal.stream())
                .put("node_id", node.getId())));
  }

  private static void getConsoleFile(Exchange exchange, String name) throws IOException {
    ConsoleFile file = ConsoleFile.read(name);
    FullHttpResponse response =
        Responses.createText(HttpResponseStatus.OK, file.contentType(), file.text());
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, ConsoleFile.CONTENT_SECURITY_POLICY);
    exchange.respond(response);
  }

  private static void getSpecification(Exchange exchange) throws IOException {
    try (InputStream input =
        requireNonNull(ServerEndpoints.class.getResourceAsStream("openapi.yaml"))) {
      exchange.respond(
          Responses.createText(
              HttpResponseStatus.OK, "application/yaml", new String(input.readAllBytes(), UTF_8)));
    }
  }
}
