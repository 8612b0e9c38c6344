package dev.pawl.engine.feature;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.schedule.GuardContext;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.AwaitRevision;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Authorizes each {@link PartitionRequest}, and passes it to the handler that a feature added. */
public final class RequestRouter {
  /** Serves a request for a stream that the caller may reach. */
  public interface StreamHandler<R> {
    void handle(Call call, ActiveStream stream, R request);
  }

  private static final List<Class<?>> REQUEST_TYPES =
      List.of(requireNonNull(PartitionRequest.class.getPermittedSubclasses()));

  private final int partitionId;
  private final PartitionState state;
  private final LeaderLog log;
  private final StreamDirectory directory;
  private final GuardContext guards;
  private final Map<Class<?>, BiConsumer<Call, PartitionRequest<?>>> handlersByType =
      new HashMap<>();
  private final Set<Call> openCalls = new LinkedHashSet<>();
  private BiPredicate<Call, ChangeId> changeFilter = (_, _) -> true;

  public RequestRouter(
      int partitionId,
      PartitionState state,
      LeaderLog log,
      StreamDirectory directory,
      GuardContext guards) {
    this.guards = guards;
    this.partitionId = partitionId;
    this.state = state;
    this.log = log;
    this.directory = directory;
  }

  /** An exception from {@code handler} fails the call. */
  public <R extends PartitionRequest<?>> void add(Class<R> type, BiConsumer<Call, R> handler) {
    if (handlersByType.put(type, (call, request) -> handler.accept(call, type.cast(request)))
        != null) {
      throw new IllegalStateException("request " + type.getSimpleName() + " has two handlers");
    }
  }

  /**
   * Like {@link #add}, after checking that the token reaches the request's stream, and that this
   * partition has a slice of it.
   */
  public <R extends PartitionRequest<?>> void addForStream(
      Class<R> type, ToIntFunction<R> streamIdOf, StreamHandler<R> handler) {
    add(
        type,
        (call, request) ->
            handler.handle(call, authorize(call, streamIdOf.applyAsInt(request)), request));
  }

  /** Like {@link #addForStream}, for a request about the outboxes that send to the stream. */
  public <R extends PartitionRequest<?>> void addForDestination(
      Class<R> type, ToIntFunction<R> streamIdOf, StreamHandler<R> handler) {
    add(
        type,
        (call, request) ->
            handler.handle(
                call,
                directory.authorize(streamIdOf.applyAsInt(request), call.getPrincipal()),
                request));
  }

  /**
   * Like {@link #addForStream}, for a request that may name {@link PartitionRequest#ALL_STREAMS}.
   */
  public <R extends PartitionRequest<?>> void addForScope(
      Class<R> type, ToIntFunction<R> streamIdOf, BiConsumer<Call, R> handler) {
    add(
        type,
        (call, request) -> {
          authorizeScope(call, streamIdOf.applyAsInt(request));
          handler.accept(call, request);
        });
  }

  /** {@code filter} returns whether an attempt of a change reaches its handler, or answers it. */
  public void setChangeFilter(BiPredicate<Call, ChangeId> filter) {
    changeFilter = filter;
  }

  public void requireAllHandlers() {
    for (Class<?> type : REQUEST_TYPES) {
      if (!handlersByType.containsKey(type)) {
        throw new IllegalStateException("request " + type.getSimpleName() + " has no handler");
      }
    }
  }

  public void onCall(
      ClientSession session,
      long requestId,
      PartitionRequest<?> request,
      @Nullable ChangeId changeId) {
    Call call = new Call(session, requestId, partitionId, log, openCalls, guards);
    openCalls.add(call);
    call.runOrFail(() -> dispatchCall(call, request, changeId));
  }

  private void dispatchCall(Call call, PartitionRequest<?> request, @Nullable ChangeId changeId) {
    try {
      request.authorize(call.getPrincipal());
      if (!(request instanceof AwaitRevision)) {
        directory.requireRevision(state.getRevision());
      }
      if (changeId == null || changeFilter.test(call, changeId)) {
        requireNonNull(handlersByType.get(request.getClass())).accept(call, request);
      }
    } catch (MalformedDataException e) {
      call.fail(Failure.of(ErrorCode.INVALID_ARGUMENT, "malformed request: " + e.getMessage()));
    }
  }

  private ActiveStream authorize(Call call, int streamId) {
    ActiveStream stream = directory.authorize(streamId, call.getPrincipal());
    if (!stream.slices().hasPartition(partitionId)) {
      throw directory.describeMoved(stream, partitionId).toException();
    }
    return stream;
  }

  private void authorizeScope(Call call, int streamId) {
    if (streamId == PartitionRequest.ALL_STREAMS) {
      call.getPrincipal().require(call.getPrincipal().role(), Principal.ALL_TENANTS);
    } else {
      authorize(call, streamId);
    }
  }

  public void failOpenCalls(Failure failure) {
    List.copyOf(openCalls).forEach(call -> call.fail(failure));
  }
}
