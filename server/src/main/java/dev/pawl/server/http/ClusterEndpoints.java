package dev.pawl.server.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.ClusterUpgraded;
import dev.pawl.protocol.CatalogRequest.PartitionsAdded;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetTraffic;
import dev.pawl.protocol.NodeRequest.Traffic;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Routing;
import dev.pawl.server.http.metrics.TrafficRates;
import dev.pawl.server.http.metrics.TrafficRates.Rates;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Reports the health and the current traffic of the whole cluster, and accepts its time. */
final class ClusterEndpoints {
  private static final int MAX_LISTED_TENANTS = 10;
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);
  private static final Executor AFTER_SAMPLE_INTERVAL =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Thread::startVirtualThread);

  private record Samples(Traffic before, Traffic after) {}

  private ClusterEndpoints() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of("GET", "/v1/cluster", binder.bindClient(ClusterEndpoints::getCluster)),
        Route.of("POST", "/v1/cluster/accept-time", binder.bindClient(ClusterEndpoints::acceptTime))
            .allowRepeat(),
        Route.of(
                "POST",
                "/v1/cluster/upgrade",
                binder.bindClient(ClusterEndpoints::upgradeCluster),
                "disconnect_old_clients")
            .allowRepeat(),
        Route.of(
                "POST",
                "/v1/cluster/partitions",
                binder.bindClient(ClusterEndpoints::addPartitions),
                "total")
            .allowRepeat(),
        Route.of("GET", "/v1/traffic", binder.bindClient(ClusterEndpoints::measureTraffic)));
  }

  static void getCluster(Exchange exchange, TokenClient client) throws IOException {
    ClusterStatus status = PawlClient.await(client.getClient().callAnyNode(new GetClusterStatus()));
    ObjectNode body = Responses.createObject().put("is_healthy", status.isHealthy());
    status.problems().forEach(body.putArray("problems")::add);
    status.members().stream()
        .map(ClusterEndpoints::describeNode)
        .forEach(body.putArray("nodes")::add);
    body.put("catalog_leader_id", status.getCatalogLeaderId());
    status.leaderIdsByGroup().stream().skip(1).forEach(body.putArray("partition_leader_ids")::add);
    ArrayNode replicaIds = body.putArray("partition_replica_ids");
    if (status.getPartitionCount() > 0) {
      client.getClient().refreshRouting().replicaIdsByGroup().stream()
          .skip(1)
          .forEach(nodeIds -> nodeIds.forEach(replicaIds.addArray()::add));
    }
    exchange.respond(Responses.createJson(body));
  }

  static void acceptTime(Exchange exchange, TokenClient client) throws IOException {
    ObjectNode body = Responses.createObject();
    client.getClient().getAdmin().acceptTime().forEach(body.putArray("node_ids")::add);
    exchange.respond(Responses.createJson(body));
  }

  static void addPartitions(Exchange exchange, TokenClient client) throws IOException {
    int totalCount = exchange.getPositiveParameter("total", 0);
    if (totalCount == 0) {
      throw Problems.createInvalidArgument("the query parameter total is required");
    }
    PartitionsAdded result = client.getClient().getAdmin().addPartitions(totalCount);
    exchange.respond(
        Responses.createJson(
            Responses.createObject()
                .put("previous_count", result.previousCount())
                .put("partition_count", result.count())));
  }

  static void upgradeCluster(Exchange exchange, TokenClient client) throws IOException {
    ClusterUpgraded result =
        client
            .getClient()
            .getAdmin()
            .upgradeCluster(exchange.getBooleanParameter("disconnect_old_clients", false));
    ObjectNode body =
        Responses.createObject()
            .put("previous_version", result.previousVersion())
            .put("cluster_version", result.version());
    result.disconnectedClients().forEach(body.putArray("disconnected_clients")::add);
    exchange.respond(Responses.createJson(body));
  }

  /** Each node limits its answer to what the token may read. */
  static void measureTraffic(Exchange exchange, TokenClient client) throws IOException {
    Principal principal = exchange.getPrincipal();
    // A node's refusal would look like a node that does not answer.
    principal.require(Principal.Role.READ, principal.tenantId());
    Map<Integer, CompletableFuture<Optional<Samples>>> samplesByNodeId = new TreeMap<>();
    for (Routing.NodeAddress node : client.getClient().refreshRouting().nodes()) {
      samplesByNodeId.put(node.nodeId(), sampleNode(client.getClient(), node.nodeId()));
    }
    TrafficRates rates = new TrafficRates();
    ObjectNode body = Responses.createObject();
    ArrayNode nodes = body.putArray("nodes");
    ArrayNode missingNodeIds = body.putArray("missing_node_ids");
    samplesByNodeId.forEach(
        (nodeId, future) ->
            PawlClient.await(future)
                .map(samples -> rates.addNode(samples.before(), samples.after()))
                .ifPresentOrElse(
                    total -> putRates(nodes.addObject().put("id", nodeId), total),
                    () -> missingNodeIds.add(nodeId)));
    putRates(body, rates.getRatesByTenant().values().stream().reduce(Rates.ZERO, Rates::add));
    body.put("ack_p50_millis", rates.findAckLatencyMillis(0.5));
    body.put("ack_p99_millis", rates.findAckLatencyMillis(0.99));
    ArrayNode tenants = body.putArray("tenants");
    for (Map.Entry<String, Rates> tenant : listBusiestTenants(rates)) {
      putRates(
          tenants
              .addObject()
              .put("name", tenant.getKey())
              .put("refusal_reason", rates.findRefusalReason(tenant.getKey())),
          tenant.getValue());
    }
    exchange.respond(Responses.createJson(body));
  }

  private static CompletableFuture<Optional<Samples>> sampleNode(PawlClient client, int nodeId) {
    return client
        .callNode(nodeId, new GetTraffic(), NODE_TIMEOUT)
        .thenComposeAsync(
            before ->
                client
                    .callNode(nodeId, new GetTraffic(), NODE_TIMEOUT)
                    .thenApply(after -> Optional.of(new Samples(before, after))),
            AFTER_SAMPLE_INTERVAL)
        .exceptionally(_ -> Optional.empty());
  }

  private static List<Map.Entry<String, Rates>> listBusiestTenants(TrafficRates rates) {
    Comparator<Rates> byLoad =
        Comparator.<Rates>comparingDouble(tenant -> tenant.applied() + tenant.refused())
            .thenComparingDouble(Rates::fuel);
    return rates.getRatesByTenant().entrySet().stream()
        .filter(tenant -> !tenant.getValue().equals(Rates.ZERO))
        .sorted(Map.Entry.comparingByValue(byLoad.reversed()))
        .limit(MAX_LISTED_TENANTS)
        .toList();
  }

  private static void putRates(ObjectNode target, Rates rates) {
    target
        .put("applied_per_second", Math.round(rates.applied()))
        .put("refused_per_second", Math.round(rates.refused()))
        .put("traps_per_second", Math.round(rates.traps()))
        .put("fuel_per_second", Math.round(rates.fuel()));
  }

  private static ObjectNode describeNode(ClusterStatus.Member member) {
    return Responses.createObject()
        .put("id", member.spec().id())
        .put("address", member.spec().address())
        .put("zone", member.spec().zone())
        .put("is_up", member.isUp())
        .put("is_draining", member.isDraining())
        .put("leader_count", member.leaderCount())
        .put("replica_count", member.replicaCount())
        .put("recovering_replica_count", member.recoveringReplicaCount())
        .put("assigned_replica_count", member.assignedReplicaCount())
        .put("resident_bytes", member.usage().residentBytes());
  }
}
