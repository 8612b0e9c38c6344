package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.ReplacedDefaultsRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.SubscriptionRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.CatalogRequest.Subscriptions;
import dev.pawl.protocol.CatalogRequest.WebhookUrl;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Subscription;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests for the subscriptions of one stream, or of {@link PartitionRequest#ALL_STREAMS}. */
final class SubscriptionCommands {
  private static final int MAX_SUBSCRIPTIONS = 32;

  private final Transaction transaction;
  private final Principal principal;
  private final int streamId;

  SubscriptionCommands(Transaction transaction, Principal principal, int streamId) {
    this.transaction = transaction;
    this.principal = principal;
    this.streamId = streamId;
  }

  /** A token that may only read gets an existing subscription, but cannot create one. */
  Subscription create(String name, boolean replacesDefault) {
    Subscription subscription = findSubscription(name);
    if (subscription != null && !replacesDefault) {
      return subscription;
    }
    principal.requireRole(Principal.Role.ADMIN);
    if (replacesDefault && name.equals(Subscription.DEFAULT_NAME)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "a subscription that replaces 'default' needs another name");
    }
    if (subscription == null) {
      Checks.requireRoom(list().subscriptions().size(), MAX_SUBSCRIPTIONS, "subscriptions");
      subscription = new Subscription(transaction.allocateObjectId(), name);
    }
    if (streamId == PartitionRequest.ALL_STREAMS) {
      addToCluster(new SubscriptionRow(subscription, replacesDefault));
    } else {
      addToStream(subscription, replacesDefault);
    }
    return subscription;
  }

  Done delete(String name) {
    Subscription subscription = findSubscription(name);
    if (subscription == null) {
      throw new PawlException(ErrorCode.NOT_FOUND, "subscription " + name + " does not exist");
    }
    if (streamId == PartitionRequest.ALL_STREAMS) {
      transaction.delete(new SubscriptionRow(subscription, false));
    } else {
      removeFromStream(getStream(), name);
    }
    return new Done();
  }

  Subscriptions list() {
    if (streamId == PartitionRequest.ALL_STREAMS) {
      principal.require(Principal.Role.READ, Principal.ALL_TENANTS);
      return new Subscriptions(transaction.getCatalog().getClusterSubscriptions(), List.of());
    }
    boolean isAdministrator = principal.hasRole(Principal.Role.ADMIN);
    return new Subscriptions(
        getStream().definition().subscriptions(),
        transaction.getCatalog().getConnectorBindings().listWebhooks(streamId).stream()
            .map(
                binding ->
                    new WebhookUrl(
                        binding.subscription(),
                        isAdministrator ? binding.webhook().url() : binding.webhook().getOrigin()))
            .toList());
  }

  private void addToCluster(SubscriptionRow row) {
    Catalog catalog = transaction.getCatalog();
    if (!row.equals(catalog.findSubscriptionRow(row.subscription().name()))) {
      transaction.put(row);
    }
    if (row.replacesDefault()) {
      transaction.put(new ReplacedDefaultsRow(catalog.getCounters().lastObjectId()));
    }
  }

  private void addToStream(Subscription subscription, boolean replacesDefault) {
    List<Subscription> subscriptions = new ArrayList<>(list().subscriptions());
    if (!subscriptions.contains(subscription)) {
      subscriptions.add(subscription);
      transaction.put(getStream().withSubscriptions(subscriptions));
    }
    if (replacesDefault) {
      removeFromStream(getStream(), Subscription.DEFAULT_NAME);
    }
  }

  private void removeFromStream(StreamRow stream, String name) {
    List<Subscription> subscriptions = new ArrayList<>(stream.definition().subscriptions());
    if (subscriptions.removeIf(subscription -> subscription.name().equals(name))) {
      transaction.put(stream.withSubscriptions(subscriptions));
    }
  }

  private @Nullable Subscription findSubscription(String name) {
    Checks.requireName("subscription", name);
    return list().subscriptions().stream()
        .filter(other -> other.name().equals(name))
        .findAny()
        .orElse(null);
  }

  private StreamRow getStream() {
    return Checks.getStream(transaction.getCatalog(), principal, streamId);
  }
}
