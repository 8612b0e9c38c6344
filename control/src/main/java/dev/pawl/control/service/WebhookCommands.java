package dev.pawl.control.service;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.ConnectorBindings;
import dev.pawl.control.catalog.Row.ConnectorRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.ListWebhooks;
import dev.pawl.protocol.CatalogRequest.SetWebhook;
import dev.pawl.protocol.CatalogRequest.WebhookPage;
import dev.pawl.protocol.CatalogRequest.WebhookTarget;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding.WebhookBinding;
import dev.pawl.protocol.values.Webhook;
import java.util.List;

/** The requests that set a subscription's webhook, and list all of them for the connector. */
final class WebhookCommands {
  static final int MAX_WEBHOOKS_PER_TENANT = 256;
  static final int PAGE_SIZE = 250;

  private final Transaction transaction;
  private final Principal principal;
  private final Catalog catalog;
  private final ConnectorBindings bindings;

  WebhookCommands(Transaction transaction, Principal principal) {
    this.transaction = transaction;
    this.principal = principal;
    catalog = transaction.getCatalog();
    bindings = catalog.getConnectorBindings();
    Checks.requireFeature(catalog, ClusterFeature.WEBHOOKS, "a webhook");
  }

  Webhook setWebhook(SetWebhook request) {
    CreateSubscription create = request.subscription();
    if (create.streamId() == PartitionRequest.ALL_STREAMS) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "only a subscription to one stream can have a webhook");
    } else if (create.name().equals(Subscription.DEFAULT_NAME)) {
      // Any other subscription may replace it.
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "a subscription with a webhook cannot be named 'default'");
    }
    StreamDefinition stream = Checks.getStream(catalog, principal, create.streamId()).definition();
    Webhook webhook = request.webhook();
    requireValid(webhook);
    new SubscriptionCommands(transaction, principal, stream.id())
        .create(create.name(), create.replacesDefault());
    WebhookBinding existing =
        bindings.findBinding(new WebhookBinding(stream.id(), create.name(), webhook));
    if (existing == null) {
      Checks.requireRoom(
          countWebhooks(stream.tenant()), MAX_WEBHOOKS_PER_TENANT, "webhooks per tenant");
    } else if (!request.rotatesSecret()) {
      webhook = new Webhook(webhook.url(), existing.webhook().secret());
    }
    WebhookBinding binding = new WebhookBinding(stream.id(), create.name(), webhook);
    if (!binding.equals(existing)) {
      transaction.put(new ConnectorRow(binding));
    }
    return webhook;
  }

  /** The error omits the URL, which may contain a credential. */
  static void requireValid(Webhook webhook) {
    if (!webhook.hasValidUrl()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a webhook's URL has the form http[s]://HOST[:PORT][/PATH][?QUERY], and at most %d ASCII characters"
              .formatted(Webhook.MAX_URL_LENGTH));
    } else if (!webhook.hasValidSecret()) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "the webhook's secret is malformed");
    }
  }

  private int countWebhooks(String tenant) {
    return catalog.getStreams(requireNonNull(catalog.findTenant(tenant))).stream()
        .mapToInt(stream -> bindings.listWebhooks(stream.definition().id()).size())
        .sum();
  }

  WebhookPage listWebhooks(ListWebhooks request) {
    long digest = bindings.getWebhookDigest();
    if (Long.valueOf(digest).equals(request.knownDigest())) {
      return new WebhookPage(List.of(), "", digest);
    }
    List<WebhookBinding> page =
        bindings.getWebhooksAfter(request.pageToken()).stream().limit(PAGE_SIZE).toList();
    return new WebhookPage(
        page.stream().map(this::createTarget).toList(),
        page.size() < PAGE_SIZE ? "" : ConnectorBindings.getKey(page.getLast()),
        digest);
  }

  private WebhookTarget createTarget(WebhookBinding binding) {
    StreamDefinition stream = requireNonNull(catalog.findStream(binding.streamId()));
    return new WebhookTarget(
        stream.tenantId(),
        stream.tenant(),
        stream.id(),
        stream.name(),
        requireNonNull(
            StaleTargetCheck.findSubscription(catalog, stream.id(), binding.subscription())),
        binding.webhook());
  }
}
