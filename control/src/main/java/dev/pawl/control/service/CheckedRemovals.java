package dev.pawl.control.service;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.revisions.PartitionPoller;
import dev.pawl.control.revisions.RevisionBarrier;
import dev.pawl.control.revisions.RevisionRounds;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.service.ChangeExecutor.Attempt;
import dev.pawl.protocol.CatalogRequest.DeleteSubscription;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.FindUndelivered;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Decides the removals that must not discard data that they do not name. The catalog's leader asks
 * the partitions itself, so that neither a delay of the request nor another change outdates the
 * answer.
 */
final class CheckedRemovals {
  /** The sum of the partitions' answers. */
  private static final class Totals {
    final Set<Integer> unreadStreamIds = new TreeSet<>();
    long forwardedCount;
  }

  private final CatalogWriter writer;
  private final PartitionPoller poller;
  private final RevisionRounds rounds;
  private final ChangeExecutor changes;
  private final Set<Responder> pendingDeletions = new LinkedHashSet<>();

  CheckedRemovals(
      CatalogWriter writer, PartitionPoller poller, RevisionRounds rounds, ChangeExecutor changes) {
    this.writer = writer;
    this.poller = poller;
    this.rounds = rounds;
    this.changes = changes;
  }

  /** {@code command} deletes the subscription, and must succeed on the current catalog. */
  void deleteSubscription(
      Attempt attempt, DeleteSubscription request, Function<Transaction, Record> command) {
    Catalog catalog = writer.getCatalog();
    int streamId = request.streamId();
    Collection<StreamRow> scope =
        streamId == PartitionRequest.ALL_STREAMS
            ? catalog.getStreams()
            : List.of(requireNonNull(catalog.findStreamRow(streamId)));
    if (!catalog.isEnabled(ClusterFeature.TARGET_CHECKS)
        || scope.stream()
            .noneMatch(stream -> countSubscriptions(catalog, stream.definition()) == 1)) {
      changes.execute(attempt, command);
      return;
    }
    int subscriptionId =
        requireNonNull(StaleTargetCheck.findSubscription(catalog, streamId, request.name())).id();
    pendingDeletions.add(attempt.responder());
    pollPartitions(
        attempt,
        new FindUndelivered(streamId, subscriptionId),
        command,
        CheckedRemovals::requireUnreadRetained,
        decision -> {
          pendingDeletions.remove(attempt.responder());
          decision.run();
        });
  }

  /**
   * Like {@link #deleteSubscription}. The stream is held, so it forwards nothing after the check.
   */
  void removeStream(Attempt attempt, RemoveStream request, Function<Transaction, Record> command) {
    Catalog catalog = writer.getCatalog();
    if (!catalog.isEnabled(ClusterFeature.TARGET_CHECKS)
        || catalog.getStreams(requireNonNull(catalog.findTenant(request.tenant()))).size() == 1) {
      changes.execute(attempt, command);
      return;
    }
    int streamId = requireNonNull(catalog.findStream(request.tenant(), request.stream())).id();
    rounds.checkWhileHeld(
        streamId,
        failure -> failCheck(attempt, failure),
        onChecked ->
            pollPartitions(
                attempt,
                new FindUndelivered(streamId, PartitionRequest.UNCHECKED),
                command,
                (_, totals) -> requireDelivered(request, totals),
                onChecked));
  }

  /** Answers every request that is still waiting, when the term has ended. */
  void close() {
    pendingDeletions.forEach(CatalogWriter::failAsNotLeader);
  }

  /** {@code check} gets the catalog after {@code command}, and throws to refuse the change. */
  private void pollPartitions(
      Attempt attempt,
      FindUndelivered query,
      Function<Transaction, Record> command,
      BiConsumer<Catalog, Totals> check,
      Consumer<Runnable> onChecked) {
    Totals totals = new Totals();
    Function<Transaction, Record> checkedCommand =
        transaction -> {
          Record result = command.apply(transaction);
          check.accept(transaction.getCatalog(), totals);
          return result;
        };
    poller.poll(
        query.streamId() == PartitionRequest.ALL_STREAMS
            ? writer.getCatalog().getPartitions()
            : writer.getCatalog().getStreamPartitions(query.streamId()),
        query,
        RevisionBarrier.HEDGE_INTERVAL_MILLIS,
        RevisionBarrier.TIMEOUT_MILLIS,
        (_, reply) -> {
          totals.unreadStreamIds.addAll(reply.unreadStreamIds());
          totals.forwardedCount += reply.forwardedCount();
        },
        laggingPartitions ->
            onChecked.accept(
                laggingPartitions.isEmpty()
                    ? () -> changes.execute(attempt, checkedCommand)
                    : () ->
                        failCheck(attempt, RevisionRounds.createLagFailure(laggingPartitions))));
  }

  private static void failCheck(Attempt attempt, Failure failure) {
    String option =
        attempt.request() instanceof RemoveStream ? "--discard-forwarded" : "--discard-unread";
    attempt
        .responder()
        .fail(
            failure.code() == ErrorCode.UNAVAILABLE
                ? Failure.of(
                    failure.code(), failure.message() + ", or skip the check with " + option)
                : failure);
  }

  private static void requireUnreadRetained(Catalog catalog, Totals totals) {
    for (int streamId : totals.unreadStreamIds) {
      StreamDefinition stream = catalog.findStream(streamId);
      if (stream != null && countSubscriptions(catalog, stream) == 0) {
        throw new PawlException(
            ErrorCode.CONFIRMATION_REQUIRED,
            ("only this subscription retains outputs of stream %s/%s that it has not committed; read"
                    + " them, create another subscription, or discard them with --discard-unread")
                .formatted(stream.tenant(), stream.name()));
      }
    }
  }

  private static void requireDelivered(RemoveStream request, Totals totals) {
    if (totals.forwardedCount > 0) {
      throw new PawlException(
          ErrorCode.CONFIRMATION_REQUIRED,
          ("%d messages that stream %s/%s has forwarded are not delivered yet; stop its input and"
                  + " retry, or discard them with --discard-forwarded")
              .formatted(totals.forwardedCount, request.tenant(), request.stream()));
    }
  }

  private static int countSubscriptions(Catalog catalog, StreamDefinition stream) {
    return stream.subscriptions().size() + catalog.getSubscriptionRows().size();
  }
}
