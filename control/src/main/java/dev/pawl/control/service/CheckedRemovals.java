package dev.pawl.control.service;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.revisions.PartitionPoller;
import dev.pawl.control.revisions.RevisionBarrier;
import dev.pawl.control.revisions.RevisionRounds;
import dev.pawl.control.revisions.StreamCreationLock;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.service.ChangeExecutor.Attempt;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.SetWebhook;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.FindUndelivered;
import dev.pawl.protocol.PartitionRequest.PassedOutputs;
import dev.pawl.protocol.PartitionRequest.Undelivered;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the removals that must not discard data that they do not name. The catalog's leader asks
 * the partitions itself, so that neither a delay of the request nor another change outdates the
 * answer.
 */
final class CheckedRemovals {
  /** The sum of the partitions' answers. */
  private static final class Totals {
    /** An entry for each stream and partition with unread outputs. */
    final Set<PassedOutputs> unreadOutputs = new LinkedHashSet<>();

    long forwardedCount;
    long deadLetterCount;

    void add(Undelivered reply) {
      Set<Integer> streamIds = new LinkedHashSet<>(reply.unreadStreamIds());
      reply.passedOutputs().forEach(passed -> streamIds.remove(passed.streamId()));
      streamIds.forEach(streamId -> unreadOutputs.add(new PassedOutputs(streamId, List.of())));
      unreadOutputs.addAll(reply.passedOutputs());
      forwardedCount += reply.forwardedCount();
      deadLetterCount += reply.deadLetterCount();
    }
  }

  /** Gets the catalogs before and after a change, and throws to refuse it. */
  private interface LossCheck {
    void check(Catalog before, Catalog after, Totals totals);
  }

  private record Removal(
      Attempt attempt,
      Function<Transaction, Record> command,
      BitSet partitions,
      FindUndelivered query,
      LossCheck check) {}

  private final CatalogWriter writer;
  private final PartitionPoller poller;
  private final RevisionRounds rounds;
  private final ChangeExecutor changes;
  private final StreamCreationLock creationLock;

  /** The requests whose poll is not part of a round. */
  private final Set<Responder> pendingResponders = new LinkedHashSet<>();

  CheckedRemovals(
      CatalogWriter writer,
      PartitionPoller poller,
      RevisionRounds rounds,
      ChangeExecutor changes,
      StreamCreationLock creationLock) {
    this.writer = writer;
    this.poller = poller;
    this.rounds = rounds;
    this.changes = changes;
    this.creationLock = creationLock;
  }

  /** Returns whether {@code request} may discard data, and its caller has not confirmed that. */
  static boolean needsCheck(CatalogRequest<?> request) {
    return switch (request) {
      case RemoveTenant remove -> remove.checksUnread();
      case RemoveStream remove -> remove.checksForwarded() || remove.checksUnread();
      case DeleteSubscription delete -> delete.checksUnread();
      case CreateSubscription create -> create.replacesDefault() && create.checksUnread();
      case SetWebhook set -> needsCheck(set.subscription());
      default -> false;
    };
  }

  /**
   * Decides a request that {@link #needsCheck}.
   *
   * @param trial what {@code command} writes to the current catalog, or null if it is refused
   */
  void decideRemoval(
      Attempt attempt, Function<Transaction, Record> command, @Nullable Transaction trial) {
    if (trial == null || !writer.getCatalog().isEnabled(ClusterFeature.TARGET_CHECKS)) {
      changes.execute(attempt, command);
      return;
    }
    Catalog after = trial.getCatalog();
    switch (attempt.request()) {
      case RemoveTenant remove -> removeTenant(attempt, remove, command);
      case RemoveStream remove -> removeStream(attempt, remove, command);
      case DeleteSubscription delete -> deleteSubscription(attempt, delete, command);
      case CreateSubscription create -> replaceDefault(attempt, create, command, after);
      case SetWebhook set -> replaceDefault(attempt, set.subscription(), command, after);
      default -> throw new IllegalArgumentException(attempt.request().getClass() + " has no check");
    }
  }

  /** Answers every request that is still waiting, when the term has ended. */
  void close() {
    pendingResponders.forEach(CatalogWriter::failAsNotLeader);
  }

  private void deleteSubscription(
      Attempt attempt, DeleteSubscription request, Function<Transaction, Record> command) {
    Subscription subscription =
        requireNonNull(
            StaleTargetCheck.findSubscription(
                writer.getCatalog(), request.streamId(), request.name()));
    removeSubscriptions(
        attempt, command, new FindUndelivered(request.streamId(), subscription.id()));
  }

  /** A new subscription retains every output, so that needs no poll. */
  private void replaceDefault(
      Attempt attempt,
      CreateSubscription request,
      Function<Transaction, Record> command,
      Catalog after) {
    Catalog before = writer.getCatalog();
    int streamId = request.streamId();
    Stream<Integer> streamIds =
        streamId == PartitionRequest.ALL_STREAMS
            ? before.getStreams().stream().map(stream -> stream.definition().id())
            : Stream.of(streamId);
    if (StaleTargetCheck.findSubscription(before, streamId, request.name()) == null
        || streamIds.noneMatch(id -> hasLostSubscription(before, after, id))) {
      changes.execute(attempt, command);
    } else {
      removeSubscriptions(
          attempt,
          command,
          new FindUndelivered(
              streamId,
              PartitionRequest.UNCHECKED,
              Principal.ALL_TENANTS,
              /* selectsDefault= */ true));
    }
  }

  private void removeSubscriptions(
      Attempt attempt, Function<Transaction, Record> command, FindUndelivered query) {
    Catalog catalog = writer.getCatalog();
    BitSet partitions =
        query.streamId() == PartitionRequest.ALL_STREAMS
            ? catalog.getPartitions()
            : catalog.getStreamPartitions(query.streamId());
    Removal removal =
        new Removal(attempt, command, partitions, query, CheckedRemovals::requireUnreadRetained);
    pollWithoutHold(removal, totals -> execute(removal, totals));
  }

  private void removeTenant(
      Attempt attempt, RemoveTenant request, Function<Transaction, Record> command) {
    Catalog catalog = writer.getCatalog();
    int tenantId = requireNonNull(catalog.findTenant(request.tenant())).id();
    if (catalog.getRestores().isRestoringTenant(tenantId)) {
      // The backup still has all of its data.
      changes.execute(attempt, command);
      return;
    }
    removeStreams(
        request.tenant(),
        new Removal(
            attempt,
            command,
            catalog.getTenantPartitions(tenantId),
            new FindUndelivered(
                PartitionRequest.ALL_STREAMS, PartitionRequest.UNCHECKED, tenantId, false),
            (before, after, totals) ->
                requireNothingUndelivered(attempt, before, after, totals, true, true)));
  }

  private void removeStream(
      Attempt attempt, RemoveStream request, Function<Transaction, Record> command) {
    Catalog catalog = writer.getCatalog();
    StreamDefinition stream =
        requireNonNull(catalog.findStream(request.tenant(), request.stream()));
    if (!request.checksUnread() && listStreamIds(request.tenant()).size() == 1) {
      changes.execute(attempt, command);
      return;
    }
    Removal removal =
        new Removal(
            attempt,
            command,
            request.checksForwarded()
                ? catalog.getTenantPartitions(stream.tenantId())
                : catalog.getStreamPartitions(stream.id()),
            new FindUndelivered(stream.id(), PartitionRequest.UNCHECKED),
            (before, after, totals) ->
                requireNothingUndelivered(
                    attempt,
                    before,
                    after,
                    totals,
                    request.checksUnread(),
                    request.checksForwarded()));
    if (request.checksForwarded()) {
      removeStreams(request.tenant(), removal);
    } else {
      rounds.checkWhileHeld(
          stream.id(),
          failure -> failCheck(attempt, failure),
          onChecked -> poll(removal, onChecked, totals -> execute(removal, totals)));
    }
  }

  /**
   * Holds all of the tenant's streams, since any could forward to a removed one after the check. A
   * first poll spares them the hold if the removal is refused, or a partition is unavailable.
   */
  private void removeStreams(String tenant, Removal removal) {
    if (listStreamIds(tenant).isEmpty()) {
      changes.execute(removal.attempt(), removal.command());
      return;
    }
    pollWithoutHold(
        removal,
        totals -> {
          if (isRefused(removal, totals)) {
            execute(removal, totals);
          } else {
            creationLock.acquire(tenant, () -> holdStreams(tenant, removal));
          }
        });
  }

  /** Releases {@link #creationLock}, also at the end of the term, which fails every round. */
  private void holdStreams(String tenant, Removal removal) {
    Attempt attempt = removal.attempt();
    List<Integer> streamIds = listStreamIds(tenant);
    if (!writer.isOpen() || streamIds.isEmpty()) {
      changes.execute(attempt, removal.command());
      creationLock.release(tenant);
      return;
    }
    Consumer<Totals> decision =
        totals -> {
          // A restore adds streams without the lock.
          if (new HashSet<>(streamIds).containsAll(listStreamIds(tenant))) {
            execute(removal, totals);
          } else {
            attempt
                .responder()
                .fail(ErrorCode.UNAVAILABLE, "nothing was changed: the tenant has a new stream");
          }
        };
    rounds.checkWhileAllHeld(
        streamIds,
        failure -> {
          failCheck(attempt, failure);
          creationLock.release(tenant);
        },
        onChecked ->
            poll(
                removal,
                action ->
                    onChecked.accept(
                        () -> {
                          action.run();
                          creationLock.release(tenant);
                        }),
                decision));
  }

  private List<Integer> listStreamIds(String tenant) {
    Catalog catalog = writer.getCatalog();
    TenantRow row = catalog.findTenant(tenant);
    return row == null
        ? List.of()
        : catalog.getStreams(row).stream().map(stream -> stream.definition().id()).toList();
  }

  private void pollWithoutHold(Removal removal, Consumer<Totals> decision) {
    Responder responder = removal.attempt().responder();
    pendingResponders.add(responder);
    poll(
        removal,
        action -> {
          pendingResponders.remove(responder);
          action.run();
        },
        decision);
  }

  /** Passes {@code onChecked} an action that runs {@code decision}, or fails the request. */
  private void poll(Removal removal, Consumer<Runnable> onChecked, Consumer<Totals> decision) {
    Totals totals = new Totals();
    poller.poll(
        removal.partitions(),
        removal.query(),
        RevisionBarrier.HEDGE_INTERVAL_MILLIS,
        RevisionBarrier.TIMEOUT_MILLIS,
        (_, reply) -> totals.add(reply),
        laggingPartitions ->
            onChecked.accept(
                laggingPartitions.isEmpty()
                    ? () -> decision.accept(totals)
                    : () ->
                        failCheck(
                            removal.attempt(),
                            RevisionRounds.createLagFailure(laggingPartitions))));
  }

  private void execute(Removal removal, Totals totals) {
    changes.execute(removal.attempt(), transaction -> runChecked(removal, totals, transaction));
  }

  private boolean isRefused(Removal removal, Totals totals) {
    try {
      var _ = runChecked(removal, totals, new Transaction(writer.getCatalog()));
      return false;
    } catch (PawlException _) {
      return true;
    }
  }

  private Record runChecked(Removal removal, Totals totals, Transaction transaction) {
    Record result = removal.command().apply(transaction);
    removal.check().check(writer.getCatalog(), transaction.getCatalog(), totals);
    return result;
  }

  private static void failCheck(Attempt attempt, Failure failure) {
    String options =
        attempt.request() instanceof RemoveStream remove
            ? describeOptions(remove.checksUnread(), remove.checksForwarded())
            : describeOptions(true, false);
    attempt
        .responder()
        .fail(
            failure.code() == ErrorCode.UNAVAILABLE
                ? Failure.of(
                    failure.code(), failure.message() + ", or skip the check with " + options)
                : failure);
  }

  /** The subscriptions are read now, since a concurrent change may have deleted another one. */
  private static void requireUnreadRetained(Catalog before, Catalog after, Totals totals) {
    for (PassedOutputs unread : totals.unreadOutputs) {
      StreamDefinition stream = after.findStream(unread.streamId());
      if (stream != null
          && hasLostSubscription(before, after, stream.id())
          && unread.subscriptionIds().containsAll(listSubscriptionIds(after, stream.id()))) {
        throw new PawlException(
            ErrorCode.CONFIRMATION_REQUIRED,
            ("only the subscription to delete retains outputs of stream %s/%s that it has not"
                    + " committed; read them, create another subscription, or discard them with %s")
                .formatted(stream.tenant(), stream.name(), describeOptions(true, false)));
      }
    }
  }

  private static void requireNothingUndelivered(
      Attempt attempt,
      Catalog before,
      Catalog after,
      Totals totals,
      boolean checksUnread,
      boolean checksForwarded) {
    List<String> losses = new ArrayList<>();
    if (checksUnread) {
      totals.unreadOutputs.stream()
          .flatMap(unread -> Optional.ofNullable(before.findStream(unread.streamId())).stream())
          .filter(stream -> after.findStream(stream.id()) == null)
          .findFirst()
          .ifPresent(
              stream ->
                  losses.add(
                      "outputs of stream %s/%s that a subscription has not committed"
                          .formatted(stream.tenant(), stream.name())));
      if (totals.deadLetterCount > 0) {
        losses.add(totals.deadLetterCount + " dead letters");
      }
    }
    boolean hasUnread = !losses.isEmpty();
    boolean hasForwarded = checksForwarded && totals.forwardedCount > 0;
    if (hasForwarded) {
      losses.add(totals.forwardedCount + " forwarded messages that are not delivered yet");
    }
    if (!losses.isEmpty()) {
      throw new PawlException(
          ErrorCode.CONFIRMATION_REQUIRED,
          "the removal would discard %s; stop the input, process them and retry, or pass %s"
              .formatted(
                  String.join(", and ", losses),
                  attempt.request() instanceof RemoveStream
                      ? describeOptions(hasUnread, hasForwarded)
                      : describeOptions(true, false)));
    }
  }

  private static String describeOptions(boolean discardsUnread, boolean discardsForwarded) {
    List<String> names = new ArrayList<>();
    if (discardsUnread) {
      names.add("unread");
    }
    if (discardsForwarded) {
      names.add("forwarded");
    }
    return "%s (%s over HTTP)"
        .formatted(
            names.stream().map(name -> "--discard-" + name).collect(joining(" ")),
            names.stream().map(name -> "discard_" + name + "=true").collect(joining("&")));
  }

  private static boolean hasLostSubscription(Catalog before, Catalog after, int streamId) {
    return !listSubscriptionIds(after, streamId).containsAll(listSubscriptionIds(before, streamId));
  }

  /** Lists the subscriptions that retain the outputs of an existing stream. */
  private static List<Integer> listSubscriptionIds(Catalog catalog, int streamId) {
    return Stream.concat(
            requireNonNull(catalog.findStream(streamId)).subscriptions().stream(),
            catalog.getClusterSubscriptions().stream())
        .map(Subscription::id)
        .toList();
  }
}
