package dev.pawl.server.http;

import static dev.pawl.server.http.Route.Input.BODY;

import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.DrainNodes;
import dev.pawl.protocol.CatalogRequest.ListNodes;
import dev.pawl.protocol.CatalogRequest.NodePlacement;
import dev.pawl.protocol.CatalogRequest.Nodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Routing;
import dev.pawl.server.config.Address;
import dev.pawl.server.rendering.Row;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;

/** Changes the cluster's nodes. Replicas move afterwards, and the list shows the progress. */
final class NodeEndpoints {
  private static final String NODE = "/v1/nodes/{id}";

  private NodeEndpoints() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of("GET", "/v1/nodes", binder.bindClient(NodeEndpoints::listNodes)),
        Route.of("PUT", NODE, binder.bindClient(NodeEndpoints::addNode))
            .withInputs(BODY)
            .allowRepeat(),
        Route.of("DELETE", NODE, binder.bindClient(NodeEndpoints::removeNode)).allowRepeat(),
        Route.of("PUT", NODE + "/drain", binder.bindClient(NodeEndpoints::drainNode)).allowRepeat(),
        Route.of("DELETE", NODE + "/drain", binder.bindClient(NodeEndpoints::cancelDrain))
            .allowRepeat(),
        Route.of("PUT", NODE + "/address", binder.bindAdmin(NodeEndpoints::setAddress))
            .withInputs(BODY)
            .allowRepeat());
  }

  static void listNodes(Exchange exchange, TokenClient client) throws IOException {
    Nodes placement = callCatalog(client, new ListNodes());
    exchange.respond(
        Responses.createJson(
            new Row()
                .add("nodes", placement.nodes().stream().map(NodeEndpoints::describeNode).toList())
                .add("moving_partition_count", placement.movingPartitionCount())));
  }

  static void addNode(Exchange exchange, TokenClient client) throws IOException {
    List<String> fields = JsonBodies.readStrings(exchange, "address", "zone");
    NodeSpec node =
        new NodeSpec(getNodeId(exchange), parseAddress(fields.getFirst()), fields.getLast());
    startChange(exchange, client, new AddNodes(List.of(node)));
  }

  static void removeNode(Exchange exchange, TokenClient client) throws IOException {
    startChange(exchange, client, new RemoveNodes(List.of(getNodeId(exchange))));
  }

  static void drainNode(Exchange exchange, TokenClient client) throws IOException {
    startChange(
        exchange, client, new DrainNodes(List.of(getNodeId(exchange)), /* isDraining= */ true));
  }

  static void cancelDrain(Exchange exchange, TokenClient client) throws IOException {
    startChange(
        exchange, client, new DrainNodes(List.of(getNodeId(exchange)), /* isDraining= */ false));
  }

  static FullHttpResponse setAddress(Exchange exchange, Admin admin) throws IOException {
    admin.setNodeAddress(
        getNodeId(exchange), parseAddress(JsonBodies.readStrings(exchange, "address").getFirst()));
    return Responses.createEmpty();
  }

  private static void startChange(Exchange exchange, TokenClient client, CatalogRequest<?> change)
      throws IOException {
    callCatalog(client, change);
    exchange.respond(Responses.createEmpty().setStatus(HttpResponseStatus.ACCEPTED));
  }

  private static <R extends Record> R callCatalog(TokenClient client, CatalogRequest<R> request) {
    return PawlClient.await(client.getClient().call(Routing.CATALOG_GROUP, request));
  }

  private static int getNodeId(Exchange exchange) {
    String text = exchange.getPathParameter("id");
    if (!text.matches("[1-9][0-9]{0,8}")) {
      throw Problems.createInvalidArgument("the node's id must be a positive integer");
    }
    return Integer.parseInt(text);
  }

  private static String parseAddress(String text) {
    try {
      return Address.parse(text).toString();
    } catch (IllegalArgumentException e) {
      throw Problems.createInvalidArgument(String.valueOf(e.getMessage()));
    }
  }

  private static Row describeNode(NodePlacement node) {
    return new Row()
        .add("id", node.id())
        .add("is_draining", node.isDraining())
        .add("is_leaving", node.isLeaving())
        .add("is_catalog_voter", node.isCatalogVoter())
        .add("assigned_replica_count", node.replicaCount());
  }
}
