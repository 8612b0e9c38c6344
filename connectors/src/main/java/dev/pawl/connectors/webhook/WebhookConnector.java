package dev.pawl.connectors.webhook;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest.ListWebhooks;
import dev.pawl.protocol.CatalogRequest.WebhookPage;
import dev.pawl.protocol.CatalogRequest.WebhookTarget;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.node.Pool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link SubscriptionDelivery} for each webhook that the catalog has. */
public final class WebhookConnector {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration LIST_INTERVAL = Duration.ofMillis(250);
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);
  private static final int PAGE_SHARE_OF_HEAP = 4;
  private static final Logger LOG = LoggerFactory.getLogger(WebhookConnector.class);

  private final SubscriptionDelivery.Resources resources;
  private final Map<Integer, SubscriptionDelivery> deliveriesBySubscriptionId = new HashMap<>();

  /** That of the webhooks which are being delivered, or null if it is unknown. */
  private @Nullable Long knownDigest;

  private WebhookConnector(PawlClient client, WebhookSender sender) {
    resources =
        new SubscriptionDelivery.Resources(
            client,
            client.createWatcher(),
            new OutputVerifier(client),
            sender,
            new Pool("webhook_page_bytes", Runtime.getRuntime().maxMemory() / PAGE_SHARE_OF_HEAP),
            new Pool("webhook_requests", WebhookSender.MAX_CONNECTIONS));
  }

  /** Runs until {@code isStopping} returns true, and then commits what was accepted. */
  public static void run(
      PawlClient client, List<Network> allowedNetworks, BooleanSupplier isStopping) {
    try (WebhookSender sender =
        new WebhookSender(
            new AddressGuard(new SystemResolver(), allowedNetworks), REQUEST_TIMEOUT)) {
      run(client, sender, isStopping);
    }
  }

  static void run(PawlClient client, WebhookSender sender, BooleanSupplier isStopping) {
    WebhookConnector connector = new WebhookConnector(client, sender);
    try {
      try {
        while (!isStopping.getAsBoolean()) {
          connector.followCatalog();
          Thread.sleep(LIST_INTERVAL);
        }
      } finally {
        stopDeliveries(List.copyOf(connector.deliveriesBySubscriptionId.values()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return;
    }
    // The first round may only wait for earlier commits.
    connector.commitCursors();
    connector.commitCursors();
  }

  /** While the catalog has no leader, the known webhooks go on. */
  private void followCatalog() throws InterruptedException {
    Map<Integer, WebhookTarget> targets;
    try {
      targets = fetchChangedTargets();
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE && e.getCode() != ErrorCode.QUOTA_EXCEEDED) {
        throw e;
      }
      LOG.warn("Cannot list the webhooks: {}", e.getMessage());
      return;
    }
    if (targets != null) {
      updateDeliveries(targets);
    }
  }

  /** Returns all webhooks by subscription id, or null if none has changed. */
  private @Nullable Map<Integer, WebhookTarget> fetchChangedTargets() {
    WebhookPage page = fetchPage(new ListWebhooks("", knownDigest));
    Long digest = page.digest();
    if (digest.equals(knownDigest)) {
      return null;
    }
    Map<Integer, WebhookTarget> targets = new HashMap<>();
    boolean isConsistent = true;
    while (true) {
      page.targets().forEach(target -> targets.put(target.subscription().id(), target));
      isConsistent &= page.digest() == digest;
      if (page.nextPageToken().isEmpty()) {
        knownDigest = isConsistent ? digest : null;
        return targets;
      }
      page = fetchPage(new ListWebhooks(page.nextPageToken(), null));
    }
  }

  private WebhookPage fetchPage(ListWebhooks request) {
    PawlClient client = resources.client();
    return PawlClient.await(
        client.call(Routing.CATALOG_GROUP, request, client.extendTimeout(LIST_TIMEOUT)));
  }

  private void updateDeliveries(Map<Integer, WebhookTarget> targets) throws InterruptedException {
    List<SubscriptionDelivery> outdated =
        deliveriesBySubscriptionId.values().stream()
            .filter(it -> !it.getTarget().equals(targets.get(it.getTarget().subscription().id())))
            .toList();
    stopDeliveries(outdated);
    deliveriesBySubscriptionId.keySet().retainAll(targets.keySet());
    List<CompletableFuture<?>> firstReads = new ArrayList<>();
    targets.forEach(
        (id, target) -> {
          SubscriptionDelivery current = deliveriesBySubscriptionId.get(id);
          if (current == null || !current.getTarget().equals(target)) {
            SubscriptionDelivery delivery = new SubscriptionDelivery(resources, target, current);
            deliveriesBySubscriptionId.put(id, delivery);
            firstReads.add(delivery.start());
          }
        });
    var _ =
        CompletableFuture.allOf(firstReads.toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> LOG.info("Delivering to {} webhooks", targets.size()));
  }

  private static void stopDeliveries(List<SubscriptionDelivery> deliveries)
      throws InterruptedException {
    deliveries.forEach(SubscriptionDelivery::requestStop);
    for (SubscriptionDelivery delivery : deliveries) {
      delivery.awaitStop();
    }
  }

  private void commitCursors() {
    List<CompletableFuture<?>> commits = new ArrayList<>();
    deliveriesBySubscriptionId
        .values()
        .forEach(delivery -> commits.addAll(delivery.getProgress().startCommits()));
    for (CompletableFuture<?> commit : commits) {
      try {
        PawlClient.await(commit);
      } catch (PawlException e) {
        // A subscription may have been deleted since the last listing.
        if (e.getCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
      }
    }
  }
}
