package dev.pawl.control.catalog;

import static dev.pawl.protocol.values.ConnectorBinding.hashName;

import dev.pawl.control.catalog.Row.ConnectorRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.SubscriptionRow;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.values.ConnectorBinding.Namesake;
import dev.pawl.protocol.values.ConnectorBinding.SinkName;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import dev.pawl.protocol.values.ConnectorBinding.UsedName;
import dev.pawl.protocol.values.ConnectorBinding.WebhookBinding;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The {@link ConnectorBinding}s of one version of the catalog, and the rules by which they follow
 * streams and subscriptions. Immutable.
 */
public final class ConnectorBindings {
  /** Bounds the names at about 4 MB of memory. */
  public static final int MAX_NAME_COUNT = 16_384;

  static final ConnectorBindings EMPTY =
      new ConnectorBindings(TreePMap.empty(), TreePMap.empty(), 0);

  private static final String NAME_PREFIX = "connector/name/";

  private final TreePMap<String, ConnectorRow> rowsByKey;
  private final TreePMap<String, WebhookBinding> webhooksByKey;
  private final long webhookDigest;

  private ConnectorBindings(
      TreePMap<String, ConnectorRow> rowsByKey,
      TreePMap<String, WebhookBinding> webhooksByKey,
      long webhookDigest) {
    this.rowsByKey = rowsByKey;
    this.webhooksByKey = webhooksByKey;
    this.webhookDigest = webhookDigest;
  }

  public static String getKey(ConnectorBinding binding) {
    return switch (binding) {
      case UsedName name -> getNamePrefix(name.tenantHash()) + name.streamHash();
      case Namesake namesake -> getStreamPrefix(namesake.streamId()) + "namesake";
      case SourceStart start -> getStartPrefix(start.streamId()) + start.source();
      case SinkName name ->
          getSinkPrefix(name.streamId()) + name.subscription() + "/" + name.sink();
      case WebhookBinding webhook -> getWebhookPrefix(webhook.streamId()) + webhook.subscription();
    };
  }

  ConnectorBindings apply(ConnectorRow row, boolean isDeletion) {
    String key = row.getKey();
    TreePMap<String, WebhookBinding> webhooks =
        !isDeletion && row.binding() instanceof WebhookBinding webhook
            ? webhooksByKey.plus(key, webhook)
            : webhooksByKey.minus(key);
    return new ConnectorBindings(
        isDeletion ? rowsByKey.minus(key) : rowsByKey.plus(key, row),
        webhooks,
        webhookDigest ^ hashWebhook(webhooksByKey.get(key)) ^ hashWebhook(webhooks.get(key)));
  }

  private static long hashWebhook(@Nullable WebhookBinding binding) {
    return binding == null
        ? 0
        : hashName(
            String.join(" ", getKey(binding), binding.webhook().url(), binding.webhook().secret()));
  }

  /** Returns a hash of all webhooks. */
  public long getWebhookDigest() {
    return webhookDigest;
  }

  /** Returns the webhooks whose keys follow {@code key}, in that order. */
  public Collection<WebhookBinding> getWebhooksAfter(String key) {
    return webhooksByKey.tailMap(key, /* inclusive= */ false).values();
  }

  public List<WebhookBinding> listWebhooks(int streamId) {
    return listBindings(getWebhookPrefix(streamId), WebhookBinding.class);
  }

  public Collection<ConnectorRow> getRows() {
    return rowsByKey.values();
  }

  /** Returns the binding that has the key of {@code example}. */
  @SuppressWarnings("unchecked") // A key determines the type.
  public <T extends ConnectorBinding> @Nullable T findBinding(T example) {
    ConnectorRow row = rowsByKey.get(getKey(example));
    return row == null ? null : (T) row.binding();
  }

  /** Returns the row of this name, or else {@link UsedName#ANY} if any name was evicted. */
  public @Nullable UsedName findName(String tenant, String stream) {
    UsedName name = findBinding(new UsedName(hashName(tenant), hashName(stream), 0, false, 0));
    return name == null ? findBinding(UsedName.ANY) : name;
  }

  public List<UsedName> listNames(String tenant) {
    return listBindings(getNamePrefix(hashName(tenant)), UsedName.class);
  }

  public List<SourceStart> listStarts(int streamId, String sourcePrefix) {
    return listBindings(getStartPrefix(streamId) + sourcePrefix, SourceStart.class);
  }

  public List<SinkName> listSinks(int streamId) {
    return listBindings(getSinkPrefix(streamId), SinkName.class);
  }

  /** Records that a source may have delivered records under this name. */
  public static void addName(
      Transaction transaction, String tenant, String stream, boolean isRemoved) {
    int lossIdFloor = transaction.getCatalog().getCounters().lossIdFloor();
    putName(
        transaction,
        new UsedName(
            hashName(tenant), hashName(stream), transaction.getVersion(), isRemoved, lossIdFloor));
  }

  /** Beyond {@link #MAX_NAME_COUNT}, {@link UsedName#ANY} replaces the oldest name. */
  public static void putName(Transaction transaction, UsedName name) {
    transaction.put(new ConnectorRow(name));
    ConnectorBindings bindings = transaction.getCatalog().getConnectorBindings();
    if (bindings.getRange(NAME_PREFIX).size() > MAX_NAME_COUNT) {
      transaction.put(new ConnectorRow(UsedName.ANY));
      bindings.listBindings(NAME_PREFIX, UsedName.class).stream()
          .filter(other -> !other.equals(UsedName.ANY))
          .min(Comparator.comparingLong(UsedName::version))
          .ifPresent(oldest -> transaction.delete(new ConnectorRow(oldest)));
    }
  }

  /**
   * Adds what follows from {@code mutation}, which {@code transaction} has applied to {@code
   * before}.
   */
  static void followMutation(Transaction transaction, Catalog before, Mutation mutation) {
    if (!before.isEnabled(ClusterFeature.CONNECTOR_BINDINGS)) {
      return;
    }
    if (mutation.row() instanceof StreamRow(StreamDefinition stream)) {
      followStream(transaction, before, stream, mutation.isDeletion());
    } else if (mutation.row() instanceof SubscriptionRow && mutation.isDeletion()) {
      deleteOrphanedBindings(
          transaction,
          PartitionRequest.ALL_STREAMS,
          transaction.getCatalog().getClusterSubscriptions());
    }
  }

  private static void followStream(
      Transaction transaction, Catalog before, StreamDefinition stream, boolean isDeletion) {
    ConnectorBindings bindings = before.getConnectorBindings();
    if (isDeletion) {
      bindings.getRange(getStreamPrefix(stream.id())).values().forEach(transaction::delete);
      if (!before.isRestoring(stream.id())) {
        addName(transaction, stream.tenant(), stream.name(), /* isRemoved= */ true);
      }
    } else if (before.findStream(stream.id()) != null) {
      deleteOrphanedBindings(transaction, stream.id(), stream.subscriptions());
    } else if (!stream.isRestored()) {
      UsedName name = bindings.findName(stream.tenant(), stream.name());
      if (name != null) {
        transaction.put(
            new ConnectorRow(new Namesake(stream.id(), name.isRemoved(), name.lossIdFloor())));
      }
    }
  }

  private static void deleteOrphanedBindings(
      Transaction transaction, int streamId, List<Subscription> subscriptions) {
    ConnectorBindings bindings = transaction.getCatalog().getConnectorBindings();
    List<String> names = subscriptions.stream().map(Subscription::name).toList();
    Stream.<ConnectorBinding>concat(
            bindings.listSinks(streamId).stream().filter(it -> !names.contains(it.subscription())),
            bindings.listWebhooks(streamId).stream()
                .filter(it -> !names.contains(it.subscription())))
        .forEach(orphan -> transaction.delete(new ConnectorRow(orphan)));
  }

  private <T> List<T> listBindings(String prefix, Class<T> type) {
    return getRange(prefix).values().stream().map(row -> type.cast(row.binding())).toList();
  }

  private TreePMap<String, ConnectorRow> getRange(String prefix) {
    return rowsByKey.subMap(prefix, true, prefix + Character.MAX_VALUE, true);
  }

  private static String getNamePrefix(long tenantHash) {
    return NAME_PREFIX + tenantHash + "/";
  }

  private static String getStreamPrefix(int streamId) {
    return "connector/stream/" + streamId + "/";
  }

  private static String getStartPrefix(int streamId) {
    return getStreamPrefix(streamId) + "start/";
  }

  private static String getWebhookPrefix(int streamId) {
    return getStreamPrefix(streamId) + "webhook/";
  }

  private static String getSinkPrefix(int streamId) {
    return getStreamPrefix(streamId) + "sink/";
  }
}
