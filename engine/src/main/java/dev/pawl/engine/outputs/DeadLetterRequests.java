package dev.pawl.engine.outputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.history.ReplayRequests;
import dev.pawl.engine.history.SupersededTimers;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.ErasureFilter;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Retained;
import dev.pawl.engine.state.RetainedBodies.DeadLetterBody;
import dev.pawl.engine.state.RetainedLog;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.DeadLetters;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.values.Limits;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.Trap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists, resubmits and discards dead letters. */
final class DeadLetterRequests {
  private record LetterId(int streamId, long sequence) {}

  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_COUNT = 4096;

  private final int partitionId;
  private final PartitionState state;
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final RequestQueue requestQueue;
  private final StreamDirectory directory;
  private final Callbacks callbacks;
  private final StorageQuotas quotas;
  private final SupersededTimers supersededTimers;
  private final RetainedLog retained;

  /** One unanswered call at a time holds a dead letter, which so exists until that call ends. */
  private final Map<LetterId, Call> callsByLetterId = new LinkedHashMap<>();

  /** That of the last dead letter that its own holder has removed. */
  private long lastRemovedSequence;

  DeadLetterRequests(
      int partitionId,
      PartitionState state,
      LeaderLog log,
      LeaderReadiness readiness,
      RequestQueue requestQueue,
      StreamDirectory directory,
      Callbacks callbacks,
      StorageQuotas quotas,
      SupersededTimers supersededTimers) {
    this.supersededTimers = supersededTimers;
    this.partitionId = partitionId;
    this.state = state;
    this.log = log;
    this.readiness = readiness;
    this.requestQueue = requestQueue;
    this.directory = directory;
    this.callbacks = callbacks;
    this.quotas = quotas;
    retained = state.getRetained();
    log.addDeadLetterListener(this::onDeadLetterRemoved);
  }

  void listDeadLetters(Call call, ActiveStream stream, long cursor) {
    StreamState held = state.getStreams().find(stream.id());
    if (held != null) {
      // A page ends with the letter that fills it.
      call.reserveReply(
          Math.min(
              held.getUsage().get(Resource.DEAD_LETTER_BYTES),
              MAX_PAGE_BYTES + Limits.MAX_PAYLOAD_BYTES));
    }
    listPage(call, stream.id(), Math.max(0, cursor));
  }

  private void listPage(Call call, int streamId, long cursor) {
    retained.listDeadLetters(
        streamId,
        cursor,
        MAX_PAGE_COUNT,
        listed ->
            call.runOrFail(
                () -> readPage(call, streamId, listed.select(cursor, MAX_PAGE_BYTES).entries())));
  }

  private void readPage(Call call, int streamId, List<Retained> entries) {
    ErasureFilter filter = state.getErasures().getFilter();
    retained.readDeadLetters(
        entries,
        bodies -> call.runOrFail(() -> replyPage(call, streamId, filter, entries, bodies.get())));
  }

  private void replyPage(
      Call call,
      int streamId,
      ErasureFilter filter,
      List<Retained> entries,
      List<DeadLetterBody> bodies) {
    List<DeadLetter> deadLetters = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      if (!filter.isErased(entries.get(index), bodies.get(index).key())) {
        deadLetters.add(describe(entries.get(index), bodies.get(index)));
      }
    }
    if (deadLetters.isEmpty() && !entries.isEmpty()) {
      listPage(call, streamId, entries.getLast().getSequence());
    } else {
      call.replyAfterConfirmation(new DeadLetters(deadLetters));
    }
  }

  private DeadLetter describe(Retained entry, DeadLetterBody body) {
    return new DeadLetter(
        partitionId,
        entry.getSequence(),
        body.module(),
        body.key(),
        body.moduleVersion(),
        ReplayRequests.describeCallback(body.callback()),
        body.argument(),
        body.timeMillis(),
        body.input(),
        body.reason(),
        body.logLines().stream().map(line -> new String(line, UTF_8)).toList());
  }

  void resubmitDeadLetter(Call call, ActiveStream target, ResubmitDeadLetter request) {
    long sequence = request.sequence();
    callsByLetterId.values().removeIf(holder -> !holder.isUnanswered());
    if (callsByLetterId.putIfAbsent(new LetterId(target.id(), sequence), call) != null) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "another request holds dead letter " + formatId(sequence));
    }
    retained.listDeadLetters(
        target.id(),
        Math.max(1, sequence) - 1,
        1,
        page -> call.runOrFail(() -> onLookedUp(call, request, page.entries())));
  }

  /** Makes the calls that hold a stream's dead letters look them up again, after an erasure. */
  void releaseDeadLetters(int streamId) {
    callsByLetterId.forEach(
        (letterId, holder) -> {
          if (letterId.streamId() == streamId) {
            holder.fail(Failure.of(ErrorCode.UNAVAILABLE, "a key of the stream was just erased"));
          }
        });
  }

  /** Fails the call that holds a dead letter which a rebuild has removed. */
  private void onDeadLetterRemoved(long sequence) {
    callsByLetterId.forEach(
        (letterId, holder) -> {
          if (letterId.sequence() == sequence && sequence != lastRemovedSequence) {
            holder.fail(
                Failure.of(
                    ErrorCode.NOT_FOUND,
                    "a rebuild has just applied dead letter " + formatId(sequence)));
          }
        });
  }

  private void onLookedUp(Call call, ResubmitDeadLetter request, List<Retained> entries) {
    if (entries.isEmpty() || entries.getFirst().getSequence() != request.sequence()) {
      throw createNotFound(request);
    }
    Retained entry = entries.getFirst();
    // The call holds the body while it waits.
    call.reserveReply(entry.getChargedBytes());
    ErasureFilter filter = state.getErasures().getFilter();
    retained.readDeadLetters(
        entries,
        bodies ->
            call.runOrFail(
                () -> onBodyRead(call, request, filter, entry, bodies.get().getFirst())));
  }

  private void onBodyRead(
      Call call,
      ResubmitDeadLetter request,
      ErasureFilter filter,
      Retained entry,
      DeadLetterBody body) {
    ActiveStream target = directory.get(request.streamId());
    if (filter.isErased(entry, body.key())) {
      throw createNotFound(request);
    } else if (request.isDiscarded()) {
      log.proposeIfFull();
      remove(target, entry);
      call.replyAfterCommit(new Done());
    } else if (body.callback() == Callback.TIMER) {
      SupersededTimers.Check check = supersededTimers.new Check(entry, body);
      requestQueue.submit(
          WaitingWork.Kind.REPLAYS,
          call,
          target,
          stream -> checkTimer(call, stream, entry, body, check));
    } else {
      requestQueue.submit(call, target, stream -> runAgain(call, stream, entry, body));
    }
  }

  private Task.Progress checkTimer(
      Call call,
      ActiveStream target,
      Retained entry,
      DeadLetterBody body,
      SupersededTimers.Check check) {
    Task.Progress progress = check.runStep(target, getRunnableModule(target, entry, body).getId());
    if (check.isSuperseded()) {
      throw createSupersededRefusal(entry, body);
    } else if (progress == Task.Progress.DONE) {
      requestQueue.submit(call, target, stream -> runAgain(call, stream, entry, body));
    }
    return progress;
  }

  private PawlException createSupersededRefusal(Retained entry, DeadLetterBody body) {
    return createRefusal(
        entry,
        "timer %d was set again since, or its instance was reset or deleted"
            .formatted(body.argument()));
  }

  private PawlException createNotFound(ResubmitDeadLetter request) {
    return new PawlException(
        ErrorCode.NOT_FOUND, "the stream has no dead letter " + formatId(request.sequence()));
  }

  private Task.Progress runAgain(
      Call call, ActiveStream stream, Retained entry, DeadLetterBody body) {
    ActiveModule module = getRunnableModule(stream, entry, body);
    Slice key = Slice.of(body.key().getBytes(UTF_8));
    Task.Progress progress =
        readiness.canRunCallbacks()
            ? callbacks.prepare(stream, module, key)
            : Task.Progress.BLOCKED;
    if (progress != Task.Progress.DONE) {
      return progress;
    }
    Slice timers = Instances.viewTimers(callbacks.getPrepared(module, key), new Slice());
    if (body.callback() == Callback.TIMER && Timers.hasTimer(timers, body.argument())) {
      throw createSupersededRefusal(entry, body);
    }
    Failure refusal =
        quotas.checkResubmission(stream, module, key, body.callback() == Callback.TIMER);
    if (refusal != null) {
      throw refusal.toException();
    }
    Slice input = Slice.of(body.input());
    callbacks.run(
        stream,
        module,
        new Invocation().set(body.callback(), body.argument(), key, input).markResubmitted(),
        execution -> call.runOrFail(() -> logResubmission(call, stream, entry, execution)));
    return call.isUnanswered() ? Task.Progress.YIELDED : Task.Progress.DONE;
  }

  private void logResubmission(
      Call call, ActiveStream stream, Retained entry, Execution execution) {
    log.appendCheckpoints(stream, execution);
    remove(stream, entry);
    Trap trap = execution.getContext().getTrap();
    if (trap == null) {
      call.replyAfterCommit(new Done());
    } else {
      // The trap's reason may quote the input, and this result is stored where no erasure finds it.
      call.fail(
          Failure.of(
              ErrorCode.CALLBACK_TRAPPED,
              "dead letter %s trapped again, and now has id %s; the list of dead letters shows the reason"
                  .formatted(formatId(entry.getSequence()), formatId(retained.getLastSequence()))));
    }
  }

  private ActiveModule getRunnableModule(ActiveStream stream, Retained entry, DeadLetterBody body) {
    if (body.callback() == Callback.UPGRADE) {
      throw createRefusal(
          entry, "it is an upgrade; deploy a version whose on_upgrade accepts the state");
    }
    ActiveModule module =
        Arrays.stream(stream.modules())
            .filter(candidate -> candidate.getName().equals(body.module()))
            .findAny()
            .orElseThrow(
                () -> createRefusal(entry, "the stream no longer has module " + body.module()));
    if (module.isBeforeCreation(entry.getModuleId(), body.moduleVersion(), body.timeMillis())) {
      throw createRefusal(
          entry, "its module was removed, and another one has taken the name " + body.module());
    }
    boolean isBeforeReset =
        entry.getModuleId() == Retained.UNKNOWN_MODULE_ID
            ? module.isBeforeReset(body.moduleVersion(), body.timeMillis())
            : entry.getModuleId() != module.getId();
    if (body.callback() == Callback.TIMER && isBeforeReset) {
      throw createRefusal(
          entry, "the state that set its timer was reset with module " + body.module());
    }
    return module;
  }

  private PawlException createRefusal(Retained entry, String reason) {
    return new PawlException(
        ErrorCode.INVALID_ARGUMENT,
        "dead letter %s cannot run, and remains until it is discarded: %s"
            .formatted(formatId(entry.getSequence()), reason));
  }

  private String formatId(long sequence) {
    return partitionId + "-" + sequence;
  }

  private void remove(ActiveStream stream, Retained entry) {
    lastRemovedSequence = entry.getSequence();
    log.appendDeadLetterRemovals(stream, List.of(entry));
  }
}
