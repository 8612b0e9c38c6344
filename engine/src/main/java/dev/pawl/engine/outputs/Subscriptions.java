package dev.pawl.engine.outputs;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RetainedBodies.OutputBody;
import dev.pawl.engine.state.RetainedLog;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.GetSoleBacklog;
import dev.pawl.protocol.PartitionRequest.LagPage;
import dev.pawl.protocol.PartitionRequest.MeasureLag;
import dev.pawl.protocol.PartitionRequest.SoleBacklog;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntHashSet;

/** Commits cursors, and drops the outputs that every subscription has passed. */
final class Subscriptions {
  /** Streams whose outputs are being dropped, and what to do once they are. */
  private record Trim(IntHashSet streamIds, Runnable onDone) {}

  private static final int LAG_PAGE_COUNT = 4096;

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final StreamDirectory directory;
  private final Clock clock;
  private final Streams streams;
  private final RetainedLog retained;
  private final List<Trim> trims = new ArrayList<>();

  Subscriptions(
      int partitionId,
      Replica replica,
      PartitionState state,
      LeaderLog log,
      StreamDirectory directory,
      Clock clock) {
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.directory = directory;
    this.clock = clock;
    streams = state.getStreams();
    retained = state.getRetained();
  }

  /** Answers once the outputs that the commit releases no longer count toward the backlog. */
  void commitCursor(Call call, CommitCursor request) {
    int streamId = request.streamId();
    int subscriptionId = getId(streamId, request.subscription(), request.subscriptionId());
    checkCursor(request.cursor());
    StreamState scope = streams.find(streamId);
    long oldCursor = scope == null ? 0 : scope.getCursor(subscriptionId);
    // A cursor that passes no output of its stream is as good as the stored one.
    if (scope == null
        || request.cursor() <= oldCursor
        || !retained.mayHaveOutputsAfter(streamId, oldCursor)) {
      call.replyAfterCommit(new Done());
      return;
    }
    log.append(RecordType.COMMIT_CURSOR, scope, subscriptionId, request.cursor());
    Runnable reply = () -> call.replyAfterCommit(new Done());
    if (streamId == PartitionRequest.ALL_STREAMS) {
      retained.findStreamsWithOutputs(
          oldCursor, request.cursor(), streamIds -> trims.add(new Trim(streamIds, reply)));
    } else {
      addTrim(streamId, reply);
    }
  }

  void getSoleBacklog(Call call, GetSoleBacklog request) {
    getId(request.streamId(), request.subscription());
    Definitions definitions = directory.getDefinitions();
    long backlogBytes = 0;
    for (StreamState held : streams.select(request.streamId())) {
      StreamDefinition definition = definitions.findStream(held.getId());
      if (definition != null
          && definition.subscriptions().size() + definitions.getClusterSubscriptions().size()
              == 1) {
        backlogBytes += held.getUsage().get(Resource.BACKLOG_BYTES);
      }
    }
    call.replyAfterConfirmation(new SoleBacklog(backlogBytes));
  }

  void measureLag(Call call, MeasureLag request) {
    long cursor =
        Math.max(request.cursor(), getStoredCursor(request.streamId(), request.subscription()));
    checkCursor(cursor);
    retained.listOutputs(
        request.streamId(),
        cursor,
        LAG_PAGE_COUNT,
        page -> call.runOrFail(() -> readOldestOutput(call, page)));
  }

  private void readOldestOutput(Call call, RetainedLog.Page page) {
    retained.readOutputs(
        page.entries().stream().limit(1).toList(),
        oldest -> call.runOrFail(() -> replyLag(call, page, oldest.get())));
  }

  private void replyLag(Call call, RetainedLog.Page page, List<OutputBody> oldest) {
    long nowMillis = clock.getEpochMillis();
    call.replyAfterConfirmation(
        new LagPage(
            page.entries().size(),
            page.getSizeBytes(),
            oldest.isEmpty() ? 0 : Math.max(0, nowMillis - oldest.getFirst().timeMillis()),
            page.throughSequence(),
            retained.getLastSequence()));
  }

  /** Returns a subscription's committed cursor, or throws {@link ErrorCode#NOT_FOUND}. */
  long getStoredCursor(int streamId, String name) {
    int subscriptionId = getId(streamId, name);
    StreamState scope = streams.find(streamId);
    return scope == null ? 0 : scope.getCursor(subscriptionId);
  }

  /** Throws {@link ErrorCode#NOT_FOUND} if the subscription does not have {@code expectedId}. */
  int getId(int streamId, String name, int expectedId) {
    int subscriptionId = getId(streamId, name);
    if (expectedId != PartitionRequest.UNCHECKED && subscriptionId != expectedId) {
      throw new PawlException(
          ErrorCode.NOT_FOUND,
          "subscription %s with id %d was deleted; the subscription with id %d has taken its name"
              .formatted(name, expectedId, subscriptionId));
    }
    return subscriptionId;
  }

  private int getId(int streamId, String name) {
    List<Subscription> subscriptions =
        streamId == PartitionRequest.ALL_STREAMS
            ? directory.getDefinitions().getClusterSubscriptions()
            : directory.get(streamId).definition().subscriptions();
    return subscriptions.stream()
        .filter(subscription -> subscription.name().equals(name))
        .findAny()
        .orElseThrow(
            () -> new PawlException(ErrorCode.NOT_FOUND, "there is no subscription " + name))
        .id();
  }

  /** Refuses a cursor that is not from this partition's surviving history. */
  void checkCursor(long cursor) {
    long lastSequence = retained.getLastSequence();
    if (cursor < 0 || cursor > lastSequence) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "cursor %d is not from partition %d, whose last output is %d"
              .formatted(cursor, partitionId, lastSequence));
    }
    if (state.getLostSequences().contains(cursor)) {
      throw new PawlException(
          ErrorCode.CURSOR_EXPIRED,
          ("cursor %d is from a part of partition %d's history that was lost when an operator"
                  + " accepted data loss; read without a cursor to continue with what survived")
              .formatted(cursor, partitionId));
    }
  }

  /** Starts to drop the outputs of a stream that no subscription still needs. */
  void trim(StreamState held) {
    if (!trimLoadedOutputs(held.getId())) {
      addTrim(held.getId(), () -> {});
    }
  }

  private void addTrim(int streamId, Runnable onDone) {
    IntHashSet streamIds = new IntHashSet();
    streamIds.add(streamId);
    trims.add(new Trim(streamIds, onDone));
  }

  /** Runs at the end of each turn, and so also after each load of outputs. */
  void continueTrims() {
    if (trims.isEmpty() || replica.isHandingOver()) {
      return;
    }
    trims.removeIf(
        trim -> {
          trim.streamIds().removeIfInt(this::trimLoadedOutputs);
          if (trim.streamIds().isEmpty()) {
            trim.onDone().run();
          }
          return trim.streamIds().isEmpty();
        });
  }

  /** Returns false if more outputs must be loaded before they can be dropped. */
  private boolean trimLoadedOutputs(int streamId) {
    StreamState held = streams.find(streamId);
    StreamDefinition definition = directory.getDefinitions().findStream(streamId);
    if (held == null
        || definition == null
        || directory.getDefinitions().isRestoring(streamId)
        || held.getUsage().get(Resource.BACKLOG_BYTES) == 0) {
      return true;
    }
    long bound = Long.MAX_VALUE;
    for (Subscription subscription : definition.subscriptions()) {
      bound = Math.min(bound, held.getCursor(subscription.id()));
    }
    for (Subscription subscription : directory.getDefinitions().getClusterSubscriptions()) {
      bound = Math.min(bound, streams.getAllStreams().getCursor(subscription.id()));
    }
    long lastPassed = retained.findLastLoadedOutput(held, bound);
    if (lastPassed > 0) {
      log.append(RecordType.TRIM_OUTPUTS, held, 0, lastPassed);
    }
    return retained.requestOutputs(held, bound);
  }
}
