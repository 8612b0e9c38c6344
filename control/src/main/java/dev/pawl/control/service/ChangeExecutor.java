package dev.pawl.control.service;

import dev.pawl.control.audit.AuditCommands;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.EpochStart;
import dev.pawl.control.catalog.RecentChanges;
import dev.pawl.control.catalog.Row.ChangeRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.revisions.RevisionPropagator;
import dev.pawl.control.rpc.Responder;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.Deployment;
import dev.pawl.protocol.CatalogRequest.ModuleChange;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.AuditEntry.Actor;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ConnectorBinding.UsedName;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides each change to the catalog once, on the control loop. The result, a refusal included,
 * commits in the same entry as the change and its audit entry, and every attempt gets it once it is
 * in force.
 */
final class ChangeExecutor {
  /** One attempt of a change. */
  record Attempt(Responder responder, CatalogRequest<?> request, ChangeId changeId, Actor actor) {
    Attempt withResponder(Responder other) {
      return new Attempt(other, request, changeId, actor);
    }
  }

  private final CatalogWriter writer;
  private final RevisionPropagator revisionPropagator;
  private final Clock clock;

  ChangeExecutor(CatalogWriter writer, RevisionPropagator revisionPropagator, Clock clock) {
    this.clock = clock;
    this.writer = writer;
    this.revisionPropagator = revisionPropagator;
  }

  /** Answers {@code attempt} and returns true, unless its change can still be decided here. */
  boolean answerIfDecided(Attempt attempt) {
    Responder responder = attempt.responder();
    if (!writer.isOpen()) {
      CatalogWriter.failAsNotLeader(responder);
      return true;
    }
    RecentChanges recent = writer.getCatalog().getRecentChanges();
    ChangeRow decided = recent.find(attempt.changeId());
    if (decided != null) {
      answer(responder, decided, null);
    } else if (recent.mayHaveForgotten(attempt.changeId()) || isOfSibling(attempt.changeId())) {
      responder.fail(Failure.ofExpiredChange());
    } else {
      return false;
    }
    return true;
  }

  /** The ids in such a change id say nothing about this incarnation's objects. */
  private boolean isOfSibling(ChangeId changeId) {
    long epoch = EpochStart.getEpochOfVersion(changeId.position());
    return writer.getCatalog().getIncarnations().stream().anyMatch(it -> it.hasForgotten(epoch));
  }

  /** Runs {@code command}, unless another attempt has. If it throws, it changes nothing. */
  void execute(Attempt attempt, Function<Transaction, Record> command) {
    decide(attempt, command, false);
  }

  /** Like {@link #execute}, for a change to a stream that all of its partitions hold. */
  void executeWhileHeld(Attempt attempt, Function<Transaction, Record> command) {
    decide(attempt, command, true);
  }

  /** Remembers a refusal, so that a delayed attempt cannot succeed after it. */
  void refuse(Attempt attempt, Failure failure) {
    Responder responder = attempt.responder();
    boolean isUnmetered =
        attempt.request().getCost() == 0 && !responder.getPrincipal().equals(Principal.OPERATOR);
    Transaction transaction = new Transaction(writer.getCatalog());
    // The object may be missing because of a removal that is not in force yet.
    long awaitedVersion =
        failure.code() == ErrorCode.NOT_FOUND ? getEarlierVersion(attempt.request()) : 0;
    if (isUnmetered) {
      // Otherwise one tenant could fill the log and displace everyone's results.
      writer.answerAfterConfirmation(
          responder,
          () ->
              revisionPropagator.await(
                  awaitedVersion, null, responder, () -> responder.fail(failure)));
      return;
    }
    new AuditCommands(transaction, clock.getEpochMillis())
        .recordRefusal(responder.getPrincipal(), attempt.actor(), attempt.request(), failure);
    ChangeRow row =
        writer
            .getCatalog()
            .getRecentChanges()
            .remember(
                transaction,
                attempt.changeId(),
                Bytes.EMPTY,
                failure.asFinal(),
                awaitedVersion,
                0,
                failure.code() == ErrorCode.INVALID_MODULE ? findTenantId(attempt.request()) : 0);
    writer.propose(transaction);
    answer(responder, row, null);
  }

  private void decide(Attempt attempt, Function<Transaction, Record> command, boolean isHeld) {
    if (answerIfDecided(attempt)) {
      return;
    }
    if (isDated(attempt.request()) && !writer.isClockTrusted()) {
      attempt
          .responder()
          .fail(
              ErrorCode.UNAVAILABLE,
              "the clock of the catalog's leader differs from the majority's");
      return;
    }
    Transaction transaction = new Transaction(writer.getCatalog());
    WireWriter reply = new WireWriter();
    int versionedModuleId;
    try {
      Record result = command.apply(transaction);
      versionedModuleId = findVersionedModuleId(attempt.request(), result);
      if (attempt.request() instanceof CatalogRequest.RemoveTenant
          || attempt.request() instanceof CatalogRequest.RemoveStream) {
        writer
            .getCatalog()
            .getRecentChanges()
            .eraseResults(transaction, findTenantId(attempt.request()));
      }
      requireWithinBound(transaction);
      if (transaction.getSizeBytes() > 0) {
        new AuditCommands(transaction, clock.getEpochMillis())
            .recordSuccess(writer.getCatalog(), attempt.actor(), attempt.request(), result);
      }
      RecordCodec.write(reply, result.getClass(), result);
    } catch (PawlException e) {
      refuse(attempt, e.toFailure());
      return;
    }
    long awaitedVersion = isHeld ? 0 : getEarlierVersion(attempt.request());
    StreamDefinition stream = findStream(transaction.getCatalog(), attempt.request());
    BitSet scope =
        stream == null ? null : transaction.getCatalog().getTenantPartitions(stream.tenantId());
    if (!isHeld && transaction.needsEnforcement()) {
      awaitedVersion = transaction.getVersion();
      scope = transaction.requireEnforcement();
    }
    if (stream != null && mayPredecessorRemain(stream)) {
      awaitedVersion = Math.max(awaitedVersion, getEarlierVersion(attempt.request()));
      scope = null;
    }
    ChangeRow row =
        writer
            .getCatalog()
            .getRecentChanges()
            .remember(
                transaction,
                attempt.changeId(),
                reply.toByteArray(),
                null,
                awaitedVersion,
                versionedModuleId,
                attempt.request() instanceof CatalogRequest.SetWebhook
                    ? findTenantId(attempt.request())
                    : 0);
    writer.propose(transaction);
    answer(attempt.responder(), row, scope);
  }

  /** Returns the id of the existing tenant that {@code request} changes, or 0. */
  private int findTenantId(CatalogRequest<?> request) {
    Catalog catalog = writer.getCatalog();
    if (request instanceof CatalogRequest.TenantChange change && change.tenant() != null) {
      TenantRow tenant = catalog.findTenant(change.tenant());
      return tenant == null ? 0 : tenant.id();
    }
    StreamDefinition stream = findStream(catalog, request);
    return stream == null ? 0 : stream.tenantId();
  }

  /** Returns the id of the existing module to which {@code request} adds a version, or 0. */
  private int findVersionedModuleId(CatalogRequest<?> request, Record result) {
    if (!(request instanceof ModuleChange target && result instanceof Deployment deployment)) {
      return 0;
    }
    StreamDefinition stream = writer.getCatalog().findStream(target.tenant(), target.stream());
    ModuleDefinition before =
        stream == null ? null : StaleTargetCheck.findModule(stream, target.module());
    return before != null
            && before.getCurrentVersion().number()
                != deployment.module().getCurrentVersion().number()
        ? before.id()
        : 0;
  }

  /** Returns whether the change stores a time by which a version or a token expires. */
  private static boolean isDated(CatalogRequest<?> request) {
    return (request instanceof CatalogRequest.ModuleChange
            && !(request instanceof CatalogRequest.RemoveModule))
        || request instanceof CatalogRequest.CreateToken
        || request instanceof CatalogRequest.FinishRestore;
  }

  /** See {@link RevisionPropagator#await} for {@code scope}. */
  private void answer(Responder responder, ChangeRow row, @Nullable BitSet scope) {
    Failure failure = row.failure();
    Runnable send =
        failure == null ? () -> responder.replyEncoded(row.reply()) : () -> responder.fail(failure);
    writer.answerAfterCommit(
        responder, () -> revisionPropagator.await(row.awaitedVersion(), scope, responder, send));
  }

  /** Returns the earlier version that must be in force before {@code request} is answered, or 0. */
  private long getEarlierVersion(CatalogRequest<?> request) {
    return request.getOperation().awaitsEarlierChanges()
        ? writer.getCatalog().getEnforcement().requiredVersion()
        : 0;
  }

  /** A removed stream of the same name may have had any partitions. */
  private boolean mayPredecessorRemain(StreamDefinition stream) {
    Catalog catalog = writer.getCatalog();
    UsedName name = catalog.getConnectorBindings().findName(stream.tenant(), stream.name());
    return name != null && name.version() > catalog.getEnforcement().enforcedVersion();
  }

  private static @Nullable StreamDefinition findStream(Catalog catalog, CatalogRequest<?> request) {
    return switch (request) {
      case CatalogRequest.StreamChange change ->
          catalog.findStream(change.tenant(), change.stream());
      case CatalogRequest.CreateSubscription create -> catalog.findStream(create.streamId());
      case CatalogRequest.SetWebhook set -> findStream(catalog, set.subscription());
      default -> null;
    };
  }

  private static void requireWithinBound(Transaction transaction) {
    if (transaction.getSizeBytes() > Transaction.MAX_BYTES) {
      throw new PawlException(
          ErrorCode.TOO_LARGE,
          ("the change would write %d bytes to the catalog, over the limit of %d; make it in parts,"
                  + " for example by removing a tenant's streams first")
              .formatted(transaction.getSizeBytes(), Transaction.MAX_BYTES));
    }
  }
}
