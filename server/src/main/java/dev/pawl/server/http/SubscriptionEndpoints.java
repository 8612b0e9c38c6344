package dev.pawl.server.http;

import static dev.pawl.server.http.Route.Input.BODY;
import static dev.pawl.server.http.Route.STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.client.Cursor;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.values.Webhook;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.io.IOException;
import java.util.List;

/** Manages and commits the subscriptions of one stream, or those to all tenants. */
final class SubscriptionEndpoints {
  private static final String SUBSCRIPTION = "/subscriptions/{subscription}";

  private SubscriptionEndpoints() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of(
            "GET",
            "/v1/subscriptions",
            binder.bindClient(SubscriptionEndpoints::listSubscriptions)),
        Route.of(
            "GET",
            STREAM + "/subscriptions",
            binder.bindClient(SubscriptionEndpoints::listSubscriptions)),
        Route.of(
                "PUT",
                "/v1" + SUBSCRIPTION,
                binder.bindClient(SubscriptionEndpoints::createSubscription),
                "replace_default",
                "discard_unread")
            .allowRepeat(),
        Route.of(
                "PUT",
                STREAM + SUBSCRIPTION,
                binder.bindClient(SubscriptionEndpoints::createSubscription),
                "replace_default",
                "discard_unread")
            .allowRepeat(),
        Route.of(
                "PUT",
                STREAM + SUBSCRIPTION + "/webhook",
                binder.bindClient(SubscriptionEndpoints::setWebhook),
                "replace_default",
                "discard_unread",
                "rotate_secret",
                "change_id")
            .withInputs(BODY),
        Route.of(
            "DELETE",
            "/v1" + SUBSCRIPTION,
            binder.bindClient(SubscriptionEndpoints::deleteSubscription),
            "discard_unread",
            "change_id"),
        Route.of(
            "DELETE",
            STREAM + SUBSCRIPTION,
            binder.bindClient(SubscriptionEndpoints::deleteSubscription),
            "discard_unread",
            "change_id"),
        Route.of(
                "PUT",
                "/v1" + SUBSCRIPTION + "/cursor",
                binder.bindClient(SubscriptionEndpoints::commitCursor))
            .withInputs(BODY)
            .allowRepeat(),
        Route.of(
                "PUT",
                STREAM + SUBSCRIPTION + "/cursor",
                binder.bindClient(SubscriptionEndpoints::commitCursor))
            .withInputs(BODY)
            .allowRepeat());
  }

  /** Returns the stream that the path names, or else {@link PartitionRequest#ALL_STREAMS}. */
  static int findScope(Exchange exchange, TokenClient client) {
    return exchange.findPathParameter("stream") != null
        ? client.findStreamId(exchange)
        : PartitionRequest.ALL_STREAMS;
  }

  static void listSubscriptions(Exchange exchange, TokenClient client) throws IOException {
    List<Row> rows =
        client.getClient().getAdmin().describeSubscriptions(findScope(exchange, client)).stream()
            .map(Rows::describeSubscription)
            .toList();
    exchange.respond(Responses.createJson(new Row().add("subscriptions", rows)));
  }

  static void createSubscription(Exchange exchange, TokenClient client) throws IOException {
    boolean replacesDefault = exchange.getBooleanParameter("replace_default", false);
    boolean discardsUnread = exchange.getBooleanParameter("discard_unread", false);
    client
        .getClient()
        .getAdmin()
        .createSubscription(
            findScope(exchange, client), getName(exchange), replacesDefault, discardsUnread);
    exchange.respond(Responses.createEmpty());
  }

  static void setWebhook(Exchange exchange, TokenClient client) throws IOException {
    String url = JsonBodies.readStrings(exchange, "url").getFirst();
    boolean replacesDefault = exchange.getBooleanParameter("replace_default", false);
    boolean discardsUnread = exchange.getBooleanParameter("discard_unread", false);
    boolean rotatesSecret = exchange.getBooleanParameter("rotate_secret", false);
    String name = getName(exchange);
    Webhook webhook =
        client
            .getAdmin(exchange)
            .setWebhook(
                client.findStreamId(exchange),
                name,
                url,
                replacesDefault,
                rotatesSecret,
                discardsUnread);
    exchange.respond(Responses.createJson(Rows.describeWebhook(name, webhook)));
  }

  static void deleteSubscription(Exchange exchange, TokenClient client) throws IOException {
    boolean discardsUnread = exchange.getBooleanParameter("discard_unread", false);
    client
        .getAdmin(exchange)
        .deleteSubscription(findScope(exchange, client), getName(exchange), discardsUnread);
    exchange.respond(Responses.createEmpty());
  }

  static void commitCursor(Exchange exchange, TokenClient client) throws IOException {
    int streamId = findScope(exchange, client);
    Cursor cursor = Cursor.parse(new String(exchange.readBody(), UTF_8).strip());
    client.getClient().getAdmin().commitCursor(streamId, getName(exchange), cursor);
    exchange.respond(Responses.createEmpty());
  }

  private static String getName(Exchange exchange) {
    return exchange.getPathParameter("subscription");
  }
}
