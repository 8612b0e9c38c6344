package dev.pawl.engine.outputs;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.ErasureFilter;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Retained;
import dev.pawl.engine.state.RetainedBodies.OutputBody;
import dev.pawl.engine.state.RetainedLog;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.IdleRead;
import dev.pawl.protocol.PartitionRequest.OutputActivity;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.WatchOutputs;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * Serves pages of outputs, and holds long polls until there is one. A page has every output between
 * its cursors: the cursor is checked again at the moment at which the page's entries are chosen.
 */
final class OutputReads {
  private record Poll(Call call, Runnable answer, long deadlineNanos) {}

  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MAX_PAGE_COUNT = 2048;
  private static final int MAX_WAIT_MILLIS = 30_000;

  /** A watch that is further behind reports all streams, instead of scanning the outputs. */
  private static final int MAX_WATCHED_COUNT = 65_536;

  /** Polls expire on a coarse grid, so that many of them cost one wake-up of the loop. */
  private static final long EXPIRY_GRID_NANOS = 100_000_000;

  private static final long WITHHELD_REPLY_DELAY_NANOS = 500_000_000;

  private final int partitionId;
  private final PartitionState state;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final Subscriptions subscriptions;
  private final RetainedLog retained;
  private final Int2ObjectHashMap<List<Poll>> pollsByStreamId = new Int2ObjectHashMap<>();
  private final Deque<Poll> delayedReplies = new ArrayDeque<>();
  private long notifiedSequence;
  private long nextExpiryNanos = Long.MAX_VALUE;

  OutputReads(
      int partitionId,
      PartitionState state,
      StreamDirectory directory,
      Scheduler scheduler,
      Subscriptions subscriptions) {
    this.partitionId = partitionId;
    this.state = state;
    this.directory = directory;
    this.scheduler = scheduler;
    this.subscriptions = subscriptions;
    retained = state.getRetained();
    notifiedSequence = retained.getLastSequence();
  }

  void readOutputs(Call call, ReadOutputs request) {
    resolveSubscriptionId(request);
    long cursor = resolveCursor(request);
    if (isLinearizable(request) || retained.mayHaveOutputsAfter(request.streamId(), cursor)) {
      answer(call, request, cursor);
    } else {
      addPoll(call, request.streamId(), request.waitMillis(), () -> answer(call, request, cursor));
    }
  }

  void watchOutputs(Call call, WatchOutputs request) {
    long cursor = request.cursor();
    if (cursor == PartitionRequest.STORED_CURSOR) {
      call.replyAfterConfirmation(
          new OutputActivity(
              List.of(),
              true,
              retained.getLastSequence(),
              findIdleReads(call, request.checkedReads())));
      return;
    }
    subscriptions.checkCursor(cursor);
    if (cursor < retained.getLastSequence()) {
      answerWatch(call, cursor);
    } else {
      addPoll(
          call,
          PartitionRequest.ALL_STREAMS,
          request.waitMillis(),
          () -> answerWatch(call, cursor));
    }
  }

  private List<IdleRead> findIdleReads(Call call, List<ReadOutputs> reads) {
    List<IdleRead> idleReads = new ArrayList<>();
    for (int index = 0; index < Math.min(reads.size(), WatchOutputs.MAX_CHECKED_READS); index++) {
      ReadOutputs read = reads.get(index);
      try {
        directory.authorize(read.streamId(), call.getPrincipal());
        int subscriptionId = resolveSubscriptionId(read);
        long cursor = resolveCursor(read);
        if (!retained.mayHaveOutputsAfter(read.streamId(), cursor)) {
          idleReads.add(
              new IdleRead(index, cursor, getCheckedPosition(read, cursor), subscriptionId));
        }
      } catch (PawlException _) {
        // The read gets this error when it is sent by itself.
      }
    }
    return idleReads;
  }

  private long getCheckedPosition(ReadOutputs request, long startCursor) {
    return startCursor < getLastTrimmedSequence(request.streamId()) ? state.getPosition() : 0;
  }

  private void answerWatch(Call call, long cursor) {
    long lastSequence = retained.getLastSequence();
    if (lastSequence - cursor > MAX_WATCHED_COUNT) {
      call.replyAfterCommit(new OutputActivity(List.of(), true, lastSequence));
      return;
    }
    retained.findStreamsWithOutputs(
        cursor,
        lastSequence,
        streamIds -> call.runOrFail(() -> replyActivity(call, cursor, lastSequence, streamIds)));
  }

  private void replyActivity(Call call, long cursor, long lastSequence, IntHashSet streamIds) {
    // A reader must also learn that it has missed outputs.
    if (getLastTrimmedSequence(PartitionRequest.ALL_STREAMS) > cursor) {
      state.getStreams().list().stream()
          .filter(stream -> stream.getLastTrimmedSequence() > cursor)
          .forEach(stream -> streamIds.add(stream.getId()));
    }
    call.replyAfterCommit(new OutputActivity(List.copyOf(streamIds), false, lastSequence));
  }

  private void addPoll(Call call, int streamId, int waitMillis, Runnable answer) {
    long waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(waitMillis, MAX_WAIT_MILLIS));
    long deadlineNanos =
        Math.ceilDiv(scheduler.getNowNanos() + waitNanos, EXPIRY_GRID_NANOS) * EXPIRY_GRID_NANOS;
    pollsByStreamId
        .computeIfAbsent(streamId, (int _) -> new ArrayList<>())
        .add(new Poll(call, answer, deadlineNanos));
    nextExpiryNanos = Math.min(nextExpiryNanos, deadlineNanos);
  }

  /** A deposed leader may hold an old stored cursor, from which it would repeat outputs. */
  private static boolean isLinearizable(ReadOutputs request) {
    return request.waitMillis() <= 0 || request.cursor() == PartitionRequest.STORED_CURSOR;
  }

  private int resolveSubscriptionId(ReadOutputs request) {
    String name = request.subscription();
    return name == null
        ? PartitionRequest.UNCHECKED
        : subscriptions.getId(request.streamId(), name, request.subscriptionId());
  }

  /** Returns the sequence to read after, or throws if outputs that follow it are gone. */
  private long resolveCursor(ReadOutputs request) {
    int streamId = request.streamId();
    String name = request.subscription();
    long storedCursor = name == null ? 0 : subscriptions.getStoredCursor(streamId, name);
    long trimmedSequence = getLastTrimmedSequence(streamId);
    if (request.cursor() == PartitionRequest.STORED_CURSOR) {
      // Each stream is trimmed by itself, so outputs of others may precede the last trimmed one.
      return streamId == PartitionRequest.ALL_STREAMS
          ? storedCursor
          : Math.max(storedCursor, trimmedSequence);
    }
    subscriptions.checkCursor(request.cursor());
    if (request.cursor() < trimmedSequence
        && (streamId != PartitionRequest.ALL_STREAMS || hasMissedTrim(request))) {
      throw new PawlException(
          ErrorCode.CURSOR_EXPIRED,
          ("partition %d has dropped outputs after cursor %d, up to %d, because no subscription"
                  + " retained them; read without a cursor to continue with what is retained")
              .formatted(partitionId, request.cursor(), trimmedSequence));
    }
    return request.cursor();
  }

  /** Returns whether an output after the cursor was dropped since the reader's last page. */
  private boolean hasMissedTrim(ReadOutputs request) {
    return state.getStreams().getAllStreams().getLastTrimPosition() > request.checkedPosition()
        && state.getStreams().list().stream()
            .anyMatch(
                stream ->
                    stream.getLastTrimPosition() > request.checkedPosition()
                        && stream.getLastTrimmedSequence() > request.cursor());
  }

  private long getLastTrimmedSequence(int streamId) {
    StreamState scope = state.getStreams().find(streamId);
    return scope == null ? 0 : scope.getLastTrimmedSequence();
  }

  private void answer(Call call, ReadOutputs request, long cursor) {
    retained.listOutputs(
        request.streamId(),
        cursor,
        MAX_PAGE_COUNT,
        listed -> call.runOrFail(() -> readPage(call, request, cursor, listed)));
  }

  private void readPage(
      Call call, ReadOutputs request, long listedCursor, RetainedLog.Page listed) {
    if (request.streamId() != PartitionRequest.ALL_STREAMS) {
      // The outputs of a stream that was removed meanwhile are gone without a trim.
      directory.get(request.streamId());
    }
    int subscriptionId = resolveSubscriptionId(request);
    long startCursor = resolveCursor(request);
    if (startCursor < listedCursor) {
      // The subscription was created again meanwhile.
      answer(call, request, startCursor);
      return;
    }
    RetainedLog.Page selected = listed.select(startCursor, MAX_PAGE_BYTES);
    RetainedLog.Page page = endBeforeUnfinishedRestore(selected);
    boolean isWithheld = page.entries().size() < selected.entries().size();
    Consumer<OutputPage> send =
        isLinearizable(request) ? call::replyAfterConfirmation : call::replyAfterCommit;
    Consumer<OutputPage> reply =
        isWithheld && page.entries().isEmpty()
            ? empty -> delayReply(call, () -> send.accept(empty))
            : send;
    call.reserveReply(page.getSizeBytes());
    long lastSequence = retained.getLastSequence();
    long checkedPosition = getCheckedPosition(request, startCursor);
    Definitions definitions = directory.getDefinitions();
    ErasureFilter filter = state.getErasures().getFilter();
    retained.readOutputs(
        page.entries(),
        bodies ->
            call.runOrFail(
                () ->
                    reply.accept(
                        new OutputPage(
                            createOutputs(definitions, filter, page.entries(), bodies.get()),
                            page.throughSequence(),
                            lastSequence,
                            startCursor,
                            checkedPosition,
                            subscriptionId,
                            definitions.getPartitionCount()))));
  }

  /** A restore may yet be discarded, and a cursor that passed its outputs would lose them. */
  private RetainedLog.Page endBeforeUnfinishedRestore(RetainedLog.Page page) {
    Definitions definitions = directory.getDefinitions();
    if (!definitions.isEnabled(ClusterFeature.ATOMIC_RESTORE)) {
      return page; // Nothing discards an abandoned restore yet, so readers would wait without end.
    }
    for (int index = 0; index < page.entries().size(); index++) {
      Retained entry = page.entries().get(index);
      if (definitions.isRestoring(entry.getStreamId())) {
        return new RetainedLog.Page(page.entries().subList(0, index), entry.getSequence() - 1);
      }
    }
    return page;
  }

  /** The reader would ask again at once. */
  private void delayReply(Call call, Runnable reply) {
    long deadlineNanos = scheduler.getNowNanos() + WITHHELD_REPLY_DELAY_NANOS;
    delayedReplies.add(new Poll(call, reply, deadlineNanos));
    nextExpiryNanos = Math.min(nextExpiryNanos, deadlineNanos);
  }

  /** Omits the outputs of removed streams and erased keys. */
  private List<Output> createOutputs(
      Definitions definitions,
      ErasureFilter filter,
      List<Retained> entries,
      List<OutputBody> bodies) {
    List<Output> outputs = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      OutputBody body = bodies.get(index);
      StreamDefinition stream = definitions.findStream(entries.get(index).getStreamId());
      if (stream != null && !filter.isErased(entries.get(index), body.key())) {
        outputs.add(
            new Output(
                partitionId,
                entries.get(index).getSequence(),
                stream.tenant(),
                stream.name(),
                body.module(),
                body.key(),
                body.generation(),
                body.timeMillis(),
                body.payload(),
                body.originalId()));
      }
    }
    return outputs;
  }

  /** Answers the polls of streams that have new outputs. It must run before those are trimmed. */
  void answerReadyPolls() {
    long previousSequence = notifiedSequence;
    notifiedSequence = retained.getLastSequence();
    if (previousSequence != notifiedSequence && !pollsByStreamId.isEmpty()) {
      retained.findStreamsWithOutputs(
          previousSequence,
          notifiedSequence,
          streamIds -> {
            streamIds.forEachInt(this::answerPolls);
            if (!streamIds.isEmpty()) {
              answerPolls(PartitionRequest.ALL_STREAMS);
            }
          });
    }
  }

  private void answerPolls(int streamId) {
    List<Poll> polls = pollsByStreamId.remove(streamId);
    if (polls != null) {
      polls.forEach(this::answerPoll);
    }
  }

  private void answerPoll(Poll poll) {
    poll.call().runOrFail(poll.answer());
  }

  void expirePolls() {
    long nowNanos = scheduler.getNowNanos();
    if (nowNanos < nextExpiryNanos) {
      return;
    }
    nextExpiryNanos = Long.MAX_VALUE;
    for (List<Poll> polls : pollsByStreamId.values()) {
      polls.stream().filter(poll -> poll.deadlineNanos() <= nowNanos).forEach(this::answerPoll);
      polls.removeIf(poll -> poll.deadlineNanos() <= nowNanos);
      polls.forEach(poll -> nextExpiryNanos = Math.min(nextExpiryNanos, poll.deadlineNanos()));
    }
    pollsByStreamId.values().removeIf(List::isEmpty);
    while (!delayedReplies.isEmpty() && delayedReplies.element().deadlineNanos() <= nowNanos) {
      answerPoll(delayedReplies.remove());
    }
    if (!delayedReplies.isEmpty()) {
      nextExpiryNanos = Math.min(nextExpiryNanos, delayedReplies.element().deadlineNanos());
    }
  }

  long getNextExpiryNanos() {
    return nextExpiryNanos;
  }
}
