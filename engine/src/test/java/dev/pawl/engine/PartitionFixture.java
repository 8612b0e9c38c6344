package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.pawl.engine.forwarding.ForwardSession;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.runtime.ForwardTransport;
import dev.pawl.engine.runtime.QueryEvaluator;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.OrderTag;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.node.RequestErrors;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.StateMachine;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One partition's leader, with a client. Unless a test steps itself, everything commits at once.
 */
final class PartitionFixture implements Clock, ClientSession, ForwardTransport {
  static final long SOURCE_ID = Sources.getEphemeralId(2);

  private static final long IDLE_TURN_INTERVAL_MILLIS = 400;

  final FakeCatalog catalog = new FakeCatalog();
  final FakeReplica replica = new FakeReplica();
  private final Map<Long, byte[]> repliesByRequestId = new HashMap<>();
  private final Map<Integer, Long> lastSequencesByStreamId = new HashMap<>();
  final Deque<byte[]> forwardFrames = new ArrayDeque<>();
  private final Set<RefusalScope> reportedScopes = new LinkedHashSet<>();
  Predicate<byte[]> isForwardFrameLost = _ -> false;
  private final Supplier<EngineConfig> configFactory;
  Runnable sliceListener = () -> {};
  Runnable sessionListener = () -> {};
  Consumer<RuntimeException> requestErrorListener =
      error -> {
        throw error;
      };
  QueryEvaluator queryEvaluator;
  Principal principal = Principal.OPERATOR;
  long epochMillis = 1_800_000_000_000L;
  Engine engine;
  StateMachine partition;
  boolean isFlushEnabled = true;
  int applyWaitCount;
  private Engine followerEngine;
  private StateMachine follower;
  private int followerEntryCount;
  private long monotonicNanos;
  private long lastRequestId;
  private int flushedEntryCount;
  private long firstReferencedIndex = StateMachine.NO_REFERENCES;

  PartitionFixture(long memoryBudgetBytes) {
    this(() -> new EngineConfig(memoryBudgetBytes));
  }

  PartitionFixture(Supplier<EngineConfig> configFactory) {
    this.configFactory = configFactory;
    restart();
  }

  /**
   * Rebuilds the partition from its store and log, as a follower would, and makes it the leader.
   */
  void restart() {
    engine = createEngine();
    partition = engine.create(1, replica);
    replica.runStoreCallbacks();
    while (partition.needsFlushToLoad()) {
      finishFlush(replica.collect(partition));
    }
    for (long index = firstReferencedIndex; index <= flushedEntryCount; index++) {
      partition.resolveReferences(index, replica.log.get((int) index - 1));
    }
    int prefetchedIndex = 0;
    for (int index = flushedEntryCount; index < replica.log.size(); index++) {
      replica.unappliedCount = replica.log.size() - index;
      while (!partition.apply(index + 1, replica.log.get(index))) {
        prefetchedIndex = Math.max(prefetchedIndex, index);
        while (prefetchedIndex + 1 < replica.log.size()
            && partition.prefetch(replica.log.get(prefetchedIndex + 1))) {
          prefetchedIndex++;
        }
        replica.runStoreCallbacks();
        applyWaitCount++;
        if (replica.isFlushRequested && !partition.pollReadyToApply()) {
          finishFlush(replica.collect(partition));
          flushedEntryCount = index;
        }
      }
    }
    replica.unappliedCount = 0;
    partition.onLeadershipGained();
    runTurns(1);
  }

  /**
   * Starts a second engine, which applies the log in each turn unless the leader is stalled. It
   * shares the leader's store, so nothing may be flushed before {@link #promoteFollower}.
   */
  void startFollower() {
    replica.leaderId = 1;
    followerEngine = createEngine();
    follower = followerEngine.create(1, replica);
    replica.runStoreCallbacks();
    runTurns(2);
  }

  void promoteFollower() {
    runFollowerTurn();
    engine = followerEngine;
    partition = follower;
    follower = null;
    partition.onLeadershipGained();
    runTurns(1);
  }

  private void runFollowerTurn() {
    while (!replica.isStalled && followerEntryCount < replica.log.size()) {
      if (follower.apply(followerEntryCount + 1, replica.log.get(followerEntryCount))) {
        followerEntryCount++;
      }
      replica.runStoreCallbacks();
    }
    followerEngine.endTurn();
  }

  private Engine createEngine() {
    ScriptedGuests guests = new ScriptedGuests(() -> sliceListener.run());
    Engine created =
        new Engine(
            configFactory.get(),
            this,
            new SplittableRandom(lastRequestId),
            guests,
            guests,
            this,
            (tenantId, query) -> queryEvaluator.openSession(tenantId, query),
            new RequestErrors(error -> requestErrorListener.accept(error)));
    created.setDefinitions(catalog);
    created.setRefusalReporter(reportedScopes::add);
    return created;
  }

  void changeCatalog(Consumer<FakeCatalog> change) {
    change.accept(catalog);
    engine.setDefinitions(catalog);
  }

  void flush() {
    finishFlush(beginFlush());
  }

  WriteBatch beginFlush() {
    WriteBatch batch = replica.collect(partition);
    flushedEntryCount = replica.log.size();
    return batch;
  }

  void finishFlush(WriteBatch batch) {
    replica.write(partition, batch);
    firstReferencedIndex = partition.getFirstReferencedIndex();
  }

  void runTurns(int count) {
    for (int turn = 0; turn < count; turn++) {
      for (int remaining = forwardFrames.size(); remaining > 0; remaining--) {
        engine.onClientFrame(new ForwardSession(1, this), forwardFrames.remove());
      }
      deliverNotice();
      engine.endTurn();
      if (follower != null) {
        runFollowerTurn();
      }
      replica.commit();
      replica.runStoreCallbacks();
      if (isFlushEnabled && replica.isFlushRequested) {
        flush();
      }
    }
  }

  private void deliverNotice() {
    if (!reportedScopes.isEmpty()) {
      HoldTimers notice = new HoldTimers(List.copyOf(reportedScopes));
      reportedScopes.clear();
      engine.holdTimers(notice);
      if (follower != null) {
        followerEngine.holdTimers(notice);
      }
    }
  }

  /** Lets time pass with the turns of an idle loop. */
  void advanceMillis(long millis) {
    long remaining = millis;
    for (; remaining > IDLE_TURN_INTERVAL_MILLIS; remaining -= IDLE_TURN_INTERVAL_MILLIS) {
      pauseMillis(IDLE_TURN_INTERVAL_MILLIS);
    }
    pauseMillis(remaining);
  }

  /** Lets time pass with turns as frequent as the leader's polls. */
  void runFor(long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 25) {
      pauseMillis(25);
    }
  }

  /** Lets time pass with no turn, as in a paused process. */
  void pauseMillis(long millis) {
    epochMillis += millis;
    monotonicNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    runTurns(5);
  }

  /** Sends the next message of the fixture's source, and returns its outcome. */
  String send(int streamId, String key, String script) {
    String outcome = getOutcome(await(submit(streamId, key, script)));
    if (!outcome.equals("APPLIED")) {
      lastSequencesByStreamId.merge(streamId, -1L, Long::sum);
    }
    return outcome;
  }

  long submit(int streamId, String key, String script) {
    long sequence = lastSequencesByStreamId.merge(streamId, 0L, (last, _) -> last + 1);
    return submit(streamId, SOURCE_ID, createEpoch(), sequence, key, script);
  }

  /** Makes the next message of each stream follow the one with {@code sequence}. */
  void rewindSource(long sequence) {
    lastSequencesByStreamId.replaceAll((_, _) -> sequence);
  }

  /** Returns the elapsed time of the last entry, which needs no request. */
  long createEpoch() {
    return new RecordCursor().openEntry(replica.log.getLast()).getHeader().elapsedMillis();
  }

  long submit(int streamId, long sourceId, long epoch, long sequence, String key, String script) {
    return submit(streamId, sourceId, epoch, sequence - 1, sequence, key, script);
  }

  long submit(
      int streamId,
      long sourceId,
      long epoch,
      long previousSequence,
      long sequence,
      String key,
      String script) {
    WireWriter frame = Frames.writeHeader(new WireWriter(), Frames.SEND, ++lastRequestId, 1);
    MessageCursor.writeHeader(
        frame, streamId, sourceId, epoch, previousSequence, sequence, script.hashCode());
    engine.onClientFrame(this, frame.writeString(key).writeString(script).toByteArray());
    return lastRequestId;
  }

  /** Sends a sequenced message to stream 1, and returns its outcome. */
  String sendSequenced(String key, long sequence, String script) {
    return getOutcome(await(submitSequenced(key, Sources.NO_SEQUENCE, 0, sequence, script)));
  }

  long submitSequenced(
      String key, long previousSequence, long highestSequence, long sequence, String script) {
    return submitSequenced(key, previousSequence, highestSequence, sequence, OrderTag.NONE, script);
  }

  long submitSequenced(
      String key,
      long previousSequence,
      long highestSequence,
      long sequence,
      int orderTag,
      String script) {
    WireWriter frame = Frames.writeHeader(new WireWriter(), Frames.SEND, ++lastRequestId, 1);
    MessageCursor.writeHeader(
        frame, 1, Sources.SEQUENCED_ID, highestSequence, previousSequence, sequence, orderTag);
    engine.onClientFrame(this, frame.writeString(key).writeString(script).toByteArray());
    return lastRequestId;
  }

  /** Like {@link #sendSequenced}, with a sequence epoch. */
  String sendInEpoch(String key, long sequenceEpoch, long sequence, String script) {
    return sendInEpoch(key, 0, Sources.NO_SEQUENCE, sequenceEpoch, sequence, script);
  }

  String sendInEpoch(
      String key,
      long previousEpoch,
      long previousSequence,
      long sequenceEpoch,
      long sequence,
      String script) {
    WireWriter frame = Frames.writeHeader(new WireWriter(), Frames.SEND, ++lastRequestId, 1);
    MessageCursor.writeHeader(
        frame,
        1,
        Sources.SEQUENCED_ID,
        previousSequence,
        previousSequence,
        sequence,
        OrderTag.NONE);
    byte[] payload = script.getBytes(UTF_8);
    MessageCursor.beginSequencedPayload(
            frame.writeString(key),
            Frames.HEADER_BYTES,
            sequenceEpoch,
            previousEpoch,
            payload.length)
        .writeRaw(payload, 0, payload.length);
    engine.onClientFrame(this, frame.toByteArray());
    return getOutcome(await(lastRequestId));
  }

  boolean isAnswered(long requestId) {
    return repliesByRequestId.containsKey(requestId);
  }

  long await(long requestId) {
    for (int turn = 0; turn < 10_000 && !repliesByRequestId.containsKey(requestId); turn++) {
      runTurns(1);
    }
    return requestId;
  }

  /** Returns the outcome of a message, the code and text of its failure, or {@code PENDING}. */
  String getOutcome(long requestId) {
    byte[] frame = repliesByRequestId.get(requestId);
    if (frame == null) {
      return "PENDING";
    }
    if (Frames.getType(frame) == Frames.FAILURE) {
      return describe(Frames.decodeFailure(frame));
    }
    StringBuilder text = new StringBuilder();
    SendResults.read(
        frame,
        (_, _, outcome, rejection) ->
            text.append(rejection == null ? outcome : describe(rejection)));
    return text.toString();
  }

  private static String describe(Failure failure) {
    return failure.code() + ": " + failure.message();
  }

  <R extends Record> R call(PartitionRequest<R> request) {
    return getReply(submitCall(request), request);
  }

  long submitCall(PartitionRequest<?> request) {
    engine.onClientFrame(this, encodeRequest(request));
    return lastRequestId;
  }

  <R extends Record> R getReply(long requestId, PartitionRequest<R> request) {
    byte[] frame = repliesByRequestId.remove(await(requestId));
    if (Frames.getType(frame) == Frames.FAILURE) {
      throw Frames.decodeFailure(frame).toException();
    }
    return Frames.decodeReply(frame, request);
  }

  ErrorCode getError(PartitionRequest<?> request) {
    return assertThrows(PawlException.class, () -> call(request)).getCode();
  }

  Instance getInstance(String key) {
    return call(new GetInstance(1, "m", key));
  }

  String getState(String key) {
    return new String(getInstance(key).state(), UTF_8);
  }

  List<String> readOutputs() {
    return readOutputs(1);
  }

  List<String> readOutputs(int streamId) {
    return call(new ReadOutputs(streamId, null, PartitionRequest.STORED_CURSOR, 0))
        .outputs()
        .stream()
        .map(output -> new String(output.payload(), UTF_8))
        .toList();
  }

  List<DeadLetter> listDeadLetters() {
    return call(new ListDeadLetters(1, 0)).deadLetters();
  }

  StreamUsage getUsage() {
    return call(new GetUsage(1)).streams().getFirst();
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicNanos;
  }

  @Override
  public long getEpochMillis() {
    return epochMillis;
  }

  @Override
  public Principal getPrincipal() {
    sessionListener.run();
    return principal;
  }

  @Override
  public Failure reserveReply(long requestId, long sizeBytes) {
    sessionListener.run();
    return null;
  }

  @Override
  public void send(byte[] frame) {
    repliesByRequestId.put(Frames.getRequestId(frame), frame);
  }

  @Override
  public void send(int nodeId, byte[] frame) {
    if (!isForwardFrameLost.test(frame)) {
      forwardFrames.add(frame);
    }
  }

  @Override
  public List<Integer> getHostIds(int partitionId) {
    return List.of(1);
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  /** Returns the request id of one attempt of a change that has begun. */
  long submitChange(PartitionRequest<?> request, ChangeId changeId) {
    engine.onClientFrame(this, Frames.encodeChange(++lastRequestId, 1, request, changeId));
    return lastRequestId;
  }

  /** Returns the failure that answered a request, or null if it succeeded. */
  Failure awaitFailure(long requestId) {
    byte[] frame = repliesByRequestId.remove(await(requestId));
    return Frames.getType(frame) == Frames.FAILURE ? Frames.decodeFailure(frame) : null;
  }

  private byte[] encodeRequest(PartitionRequest<?> request) {
    ChangeId changeId = request.isChange() ? call(new BeginPartitionChange()) : null;
    return changeId == null
        ? Frames.encodeCall(++lastRequestId, 1, request)
        : Frames.encodeChange(++lastRequestId, 1, request, changeId);
  }
}
