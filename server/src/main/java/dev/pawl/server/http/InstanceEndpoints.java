package dev.pawl.server.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.client.Admin;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.Instance;
import io.netty.handler.codec.http.FullHttpResponse;
import org.jspecify.annotations.Nullable;

/** Reads and changes the instances of a module. */
final class InstanceEndpoints {
  private InstanceEndpoints() {}

  static FullHttpResponse getInstance(Exchange exchange, Admin admin) {
    ModulePath path = ModulePath.of(exchange);
    return Responses.createJson(
        describeInstance(
            admin.getInstance(
                path.tenant(), path.stream(), path.module(), exchange.getPathParameter("key"))));
  }

  static FullHttpResponse listInstances(Exchange exchange, Admin admin) {
    ModulePath path = ModulePath.of(exchange);
    Admin.InstanceList page =
        admin.listInstances(
            path.tenant(), path.stream(), path.module(), exchange.findQueryParameter("page_token"));
    ObjectNode body = Responses.createObject();
    page.instances().stream()
        .map(InstanceEndpoints::describeInstance)
        .forEach(body.putArray("instances")::add);
    return Responses.createJson(body.put("next_page_token", page.nextPageToken()));
  }

  static FullHttpResponse resetInstance(Exchange exchange, Admin admin) {
    return changeInstance(exchange, admin, Change.RESET);
  }

  static FullHttpResponse deleteInstance(Exchange exchange, Admin admin) {
    return changeInstance(exchange, admin, Change.DELETE);
  }

  private static FullHttpResponse changeInstance(Exchange exchange, Admin admin, Change change) {
    ModulePath path = ModulePath.of(exchange);
    admin.changeInstance(
        path.tenant(),
        path.stream(),
        path.module(),
        exchange.getPathParameter("key"),
        change,
        findGeneration(exchange));
    return Responses.createEmpty();
  }

  private static @Nullable Long findGeneration(Exchange exchange) {
    String text = exchange.findQueryParameter("if_generation");
    try {
      return text == null ? null : Long.valueOf(text);
    } catch (NumberFormatException _) {
      throw Problems.createInvalidArgument("if_generation '" + text + "' is not an integer");
    }
  }

  private static ObjectNode describeInstance(Instance instance) {
    ObjectNode body =
        Responses.createObject()
            .put("key", instance.key())
            .put("generation", instance.generation())
            .put("module_version", instance.moduleVersion());
    ArrayNode timers = body.putArray("timers");
    instance
        .timers()
        .forEach(
            timer ->
                timers
                    .addObject()
                    .put("id", timer.id())
                    .put("deadline_millis", timer.deadlineMillis()));
    return body.put("state_base64", instance.state());
  }
}
