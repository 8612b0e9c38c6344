package dev.pawl.server.core;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.pawl.control.audit.ChangeDescriber;
import dev.pawl.control.audit.ChangeDescriber.Description;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.rpc.Responder;
import dev.pawl.engine.Engine;
import dev.pawl.protocol.CatalogRequest.RecordChange;
import dev.pawl.protocol.CatalogRequest.RecordErasure;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.ConnectorBinding;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the success of a partition's administrative change until the catalog has it in the
 * audit log and, for an erasure, in the ledger. In the other order, a backup could have both the
 * ledger's entry and the key's data. A repeated attempt passes here too, so it completes a change
 * whose node has failed in between.
 */
final class ChangeReporter {
  /** Other requests are not decoded twice. */
  private static final Set<String> REQUEST_NAMES =
      ChangeDescriber.PARTITION_TYPES.stream()
          .map(Class::getSimpleName)
          .collect(toUnmodifiableSet());

  /** No open of a source has this epoch. A client deletes it first, to test its token's role. */
  private static final long PERMISSION_CHECK_EPOCH = 1;

  private final Engine engine;
  private final Executor controlExecutor;
  private final Supplier<ControlLoop> controlLoop;

  ChangeReporter(Engine engine, Executor controlExecutor, Supplier<ControlLoop> controlLoop) {
    this.engine = engine;
    this.controlExecutor = controlExecutor;
    this.controlLoop = controlLoop;
  }

  /**
   * Returns the session through which a partition must answer {@code frame}. Only the loop of
   * {@code engine} calls either.
   */
  ClientSession interceptChange(ClientSession session, byte[] frame) {
    if ((Frames.getType(frame) != Frames.CHANGE && Frames.getType(frame) != Frames.CALL)
        || !session.getPrincipal().hasRole(Principal.Role.ADMIN)) {
      return session;
    }
    try {
      return REQUEST_NAMES.contains(Frames.getRequestName(frame))
          ? interceptCall(
              Responder.of(session, frame), Frames.decodeRequest(frame, session.getPrincipal()))
          : session;
    } catch (PawlException | MalformedDataException _) {
      // The partition refuses it.
      return session;
    }
  }

  /** The names are read now, since the stream or the token may be gone by the reply. */
  private ClientSession interceptCall(Responder caller, Frames.Call call) {
    Catalog catalog = controlLoop.get().getCatalogCopy().getCatalog();
    ChangeDescriber describer = new ChangeDescriber(catalog);
    int partition = caller.groupId();
    Description description = describer.describe(call.request(), null);
    if (description == null) {
      return caller.session();
    }
    // A partition repeats the result of a known change id without looking at the request, so a
    // success does not show that the caller may reach the stream.
    StreamDefinition stream = description.stream();
    if (stream == null || !caller.getPrincipal().canReach(stream)) {
      return new ReplyInterceptor(
          caller.session(), reply -> answerWithoutStream(caller, call, reply));
    }
    EraseKey erasure = call.request() instanceof EraseKey erase ? erase : null;
    byte @Nullable [] erasedKey = erasure == null ? null : erasure.encodeKey();
    if (erasedKey != null
        && StreamRouting.of(catalog.getPartitioner(), stream).getPartition(erasedKey)
            != partition) {
      return caller.session(); // It only empties an outbox. The key's own partition follows.
    }
    AuditEntry.Actor actor = describer.findActor(caller.session().findTokenId());
    ChangeId changeId = call.changeId();
    long nonce = changeId == null ? 0 : changeId.nonce();
    return new ReplyInterceptor(
        caller.session(),
        answer -> hasEffect(call.request(), answer),
        reply -> {
          AuditEntry.Change change = description.toChange(actor, getResult(reply));
          long order = changeId == null ? 0 : engine.getChangeOrder(partition, nonce);
          // The client chooses the nonce, and could use it again once the partition has forgotten
          // it. The order's upper half is the history epoch, which a repeat may see changed.
          Long reportId =
              description.isStep()
                  ? null
                  : ConnectorBinding.hashName(partition + "/" + nonce + "/" + (int) order);
          RecordChange report = new RecordChange(stream.tenantId(), reportId, change);
          Runnable audit = () -> reportChange(caller, report, reply);
          controlExecutor.execute(
              erasedKey == null
                  ? audit
                  : () ->
                      reportErasure(
                          caller,
                          report,
                          new RecordErasure(stream.id(), erasedKey, nonce, order),
                          audit));
        });
  }

  /** A success may have changed nothing, and a resubmission that traps replaces its dead letter. */
  private static boolean hasEffect(Request<?> request, byte[] answer) {
    if (Frames.getType(answer) == Frames.FAILURE) {
      return request instanceof ResubmitDeadLetter
          && Frames.decodeFailure(answer).code() == ErrorCode.CALLBACK_TRAPPED;
    }
    return switch (request) {
      case DeleteSource delete -> delete.epoch() != PERMISSION_CHECK_EPOCH;
      case RebuildInstances rebuild ->
          Frames.decodeReply(answer, rebuild).results().stream()
              .anyMatch(
                  result ->
                      !(result instanceof NotRebuilt refusal)
                          || refusal.failure().code() == ErrorCode.OUTCOME_UNKNOWN);
      default -> true;
    };
  }

  private static String getResult(byte[] answer) {
    return Frames.getType(answer) == Frames.FAILURE
        ? Frames.decodeFailure(answer).code().name()
        : AuditEntry.APPLIED;
  }

  /**
   * The erasure of a removed stream's key cannot succeed, since a restore would not repeat it. If
   * the stream was created since the request arrived, a repeat gets recorded.
   */
  private void answerWithoutStream(Responder caller, Frames.Call call, byte[] reply) {
    Description description =
        new ChangeDescriber(controlLoop.get().getCatalogCopy().getCatalog())
            .describe(call.request(), null);
    StreamDefinition stream = description == null ? null : description.stream();
    if (stream != null && caller.getPrincipal().canReach(stream)) {
      caller.fail(ErrorCode.OUTCOME_UNKNOWN, "the change is not in the audit log yet; repeat it");
    } else if (call.request() instanceof EraseKey erase) {
      caller.fail(ErrorCode.NOT_FOUND, "stream " + erase.streamId() + " does not exist");
    } else {
      caller.session().send(reply);
    }
  }

  private void reportErasure(
      Responder caller, RecordChange report, RecordErasure erasure, Runnable onRecorded) {
    if (!controlLoop.get().getCatalogCopy().getCatalog().isEnabled(ClusterFeature.RESTORE_LEDGER)) {
      onRecorded.run();
      return;
    }
    controlLoop
        .get()
        .getCatalogCopy()
        .callLeader(
            erasure,
            _ -> onRecorded.run(),
            failure -> {
              controlLoop.get().getAuditReporter().reportChange(report, () -> {}, _ -> {});
              caller.fail(describeErasureFailure(failure));
            });
  }

  private void reportChange(Responder caller, RecordChange report, byte[] reply) {
    controlLoop
        .get()
        .getAuditReporter()
        .reportChange(
            report,
            () -> caller.session().send(reply),
            failure ->
                caller.fail(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "the change is made, but the catalog's audit log may lack it: "
                        + failure.message()));
  }

  private static Failure describeErasureFailure(Failure cause) {
    return cause.code() == ErrorCode.NOT_FOUND
        ? cause
        : Failure.of(
            ErrorCode.OUTCOME_UNKNOWN,
            "the key is erased, but the catalog may not have recorded that for restores, so repeat the erasure: "
                + cause.message());
  }
}
