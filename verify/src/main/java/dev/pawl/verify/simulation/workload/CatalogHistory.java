package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.CreateSubscription;
import dev.pawl.protocol.CatalogRequest.GetCatalogVersion;
import dev.pawl.protocol.CatalogRequest.ModuleChange;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Subscription;
import dev.pawl.verify.simulation.catalog.Command;
import dev.pawl.verify.simulation.catalog.CompletedCall;
import dev.pawl.verify.simulation.catalog.LinearizabilityChecker;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Violation;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.workload.CatalogSteps.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls to the catalog, records their answers, and checks them against the sequential model.
 */
final class CatalogHistory {
  /** The refusals that the model must explain. Any other definite one must have had no effect. */
  private static final List<ErrorCode> MODELED_CODES =
      List.of(
          ErrorCode.NOT_FOUND,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.INVALID_MODULE,
          ErrorCode.PERMISSION_DENIED);

  private record ConfirmedRequest(CatalogRequest<?> request, long endNanos) {}

  /** The requests that are in progress, or whose outcome is unknown. */
  private final List<CatalogRequest<?>> unresolvedRequests = new ArrayList<>();

  private final List<ConfirmedRequest> confirmedRequests = new ArrayList<>();
  private final Environment environment;
  private final List<CompletedCall> calls = new ArrayList<>();
  private long highestVersion;
  private int openCallCount;

  CatalogHistory(Environment environment) {
    this.environment = environment;
  }

  <R extends Record> void runStep(
      Caller caller, Step<R> step, Consumer<R> onReply, Consumer<Failure> onFailure) {
    long startNanos = environment.getNowNanos();
    openCallCount++;
    unresolvedRequests.add(step.request());
    caller
        .client()
        .callWithRetries(
            Routing.CATALOG_GROUP,
            step.request(),
            reply -> {
              openCallCount--;
              unresolvedRequests.remove(step.request());
              confirmedRequests.add(
                  new ConfirmedRequest(step.request(), environment.getNowNanos()));
              recordCall(
                  createCommand(caller, step, reply), startNanos, step.renderer().apply(reply));
              onReply.accept(reply);
            },
            failure -> {
              openCallCount--;
              unresolvedRequests.remove(step.request());
              if (failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
                unresolvedRequests.add(step.request());
                recordCall(createCommand(caller, step, null), startNanos, null);
              } else if (MODELED_CODES.contains(failure.code())) {
                recordCall(createCommand(caller, step, null), startNanos, failure.code().name());
              } else if (hasConflict(step.request(), startNanos)) {
                Client.requireExpected(step.request(), failure, ErrorCode.GENERATION_MISMATCH);
              } else {
                Client.requireExpected(step.request(), failure);
              }
              onFailure.accept(failure);
            });
  }

  /** Checks that the catalog's version is at least every version that was answered before. */
  void checkVersion(Client client, Runnable onEnd) {
    long minVersion = highestVersion;
    GetCatalogVersion request = new GetCatalogVersion();
    client.callWithRetries(
        Routing.CATALOG_GROUP,
        request,
        reply -> {
          Invariant.ANSWERS_ARE_TRUE.require(
              reply.version() >= minVersion,
              "the catalog's version is %d, but an earlier answer was %d",
              reply.version(),
              minVersion);
          highestVersion = Math.max(highestVersion, reply.version());
          onEnd.run();
        },
        failure -> {
          Client.requireExpected(request, failure);
          onEnd.run();
        });
  }

  /** Returns whether a conflicting change may have applied since {@code startNanos}. */
  private boolean hasConflict(CatalogRequest<?> request, long startNanos) {
    return Stream.concat(
            unresolvedRequests.stream(),
            confirmedRequests.stream()
                .filter(confirmed -> confirmed.endNanos() >= startNanos)
                .map(ConfirmedRequest::request))
        .anyMatch(other -> mayConflict(request, other));
  }

  /** Returns whether {@code other} can replace an object that {@code request} replaces. */
  private static boolean mayConflict(CatalogRequest<?> request, CatalogRequest<?> other) {
    if (request instanceof ModuleChange change) {
      return switch (other) {
        case ModuleChange rival ->
            rival.stream().equals(change.stream()) && rival.module().equals(change.module());
        case RemoveStream removal -> removal.stream().equals(change.stream());
        default -> other instanceof RemoveTenant;
      };
    }
    return request instanceof CreateSubscription create
        && create.replacesDefault()
        && other instanceof CreateSubscription rival
        && rival.streamId() == create.streamId()
        && rival.name().equals(Subscription.DEFAULT_NAME);
  }

  boolean hasOpenCalls() {
    return openCallCount > 0;
  }

  void checkAnswers() {
    try {
      CompletedCall untrue = LinearizabilityChecker.findUntrueAnswer(calls);
      if (untrue != null) {
        throw createViolation("no order of the calls explains", untrue);
      }
    } catch (LinearizabilityChecker.SearchLimitException limit) {
      throw createViolation(
          limit.getMessage() + ", with no order that explains", limit.getUnexplainedCall());
    }
  }

  private Violation createViolation(String reason, CompletedCall unexplainedCall) {
    return Invariant.ANSWERS_ARE_TRUE.createViolation(
        "%s %s%n%s",
        reason,
        describeCall(unexplainedCall),
        calls.stream()
            .filter(call -> call.startNanos() <= unexplainedCall.endNanos())
            .map(CatalogHistory::describeCall)
            .collect(Collectors.joining("\n")));
  }

  private static <R extends Record> Command createCommand(
      Caller caller, Step<R> step, @Nullable R reply) {
    return new Command(
        step.request() + (caller.tokenId() == null ? "" : " with token " + caller.tokenId()),
        step.target(),
        state -> caller.checkScope(step.request(), state),
        state -> step.effect().apply(state, reply));
  }

  private void recordCall(Command command, long startNanos, @Nullable String answer) {
    calls.add(new CompletedCall(command, startNanos, environment.getNowNanos(), answer));
  }

  private static String describeCall(CompletedCall call) {
    return "%s to %s: %s -> %s"
        .formatted(
            Environment.formatTime(call.startNanos()),
            Environment.formatTime(call.endNanos()),
            call.command().description(),
            call.answer() == null ? "unknown" : call.answer());
  }
}
