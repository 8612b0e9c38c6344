package dev.pawl.engine.intake;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.forwarding.ForwardSession;
import dev.pawl.engine.forwarding.OutboxWaits;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.guest.ExecutionRouter;
import dev.pawl.engine.intake.Deduplicator.Verdict;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Prefetcher;
import dev.pawl.engine.timers.StreamOutages;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults.Outcome;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.replication.Replica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a message from its SEND frame to its outcome: checks, deduplication, callbacks, one record.
 * A message that cannot run at once is copied to its stream's queue, and the next one goes on.
 */
final class Intake {
  /**
   * A new stream reaches the nodes' catalogs one after another. For this long after its arrival, a
   * message that sends to an unknown stream waits instead of trapping.
   */
  private static final long CATALOG_DELAY_NANOS = 500_000_000;

  private static final Failure VOLUME_FULL =
      Failure.of(
          ErrorCode.UNAVAILABLE,
          "a volume that the partition needs is full; 'pawl cluster status' names the node");

  private static final Failure TOO_MANY_QUEUES =
      Failure.of(
          ErrorCode.UNAVAILABLE,
          "the tenant's forwarded messages wait in more queues than memory-mib permits; retry, and check that the streams which it forwards to have modules and room in their quotas");

  private static final Failure OVERDRAWN =
      Failure.of(
          ErrorCode.QUOTA_EXCEEDED,
          "forwarded messages have taken the tenant past its instance-count, timer-count or state-bytes, so messages that forward are refused; raise that quota, delete instances, or stop sending until timers have expired them");

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final LeaderReadiness readiness;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final Clock clock;
  private final EngineMetrics metrics;
  private final Callbacks callbacks;
  private final StorageQuotas quotas;
  private final StreamOutages outages;
  private final ProgressWatchdog watchdog;
  private final ProducerDeduplicator producerDeduplicator;
  private final Deduplicator keyDeduplicator;
  private final Deduplicator outboxDeduplicator;
  private final OutboxWaits outboxWaits;
  private final Prefetcher prefetcher;
  private final MessageChunk chunk;
  private final MessageCursor arriving = new MessageCursor();
  private final MessageCursor message = new MessageCursor();
  private final Slice key = new Slice();
  private final Slice payload = new Slice();

  private final List<SendBatch> batchesWithOutcomes = new ArrayList<>();
  private long keyHash;

  /** Whether the current message was applied, and changed nothing that its admission checked. */
  private boolean isAdmissionValid;

  Intake(
      int partitionId,
      Replica replica,
      PartitionState state,
      LeaderLog log,
      WaitingWork waiting,
      LeaderReadiness readiness,
      StreamDirectory directory,
      Scheduler scheduler,
      Clock clock,
      EngineMetrics metrics,
      Callbacks callbacks,
      StorageQuotas quotas,
      OutboxWaits outboxWaits,
      SourceFilters filters,
      StreamOutages outages,
      ProgressWatchdog watchdog) {
    this.watchdog = watchdog;
    this.outages = outages;
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.waiting = waiting;
    this.readiness = readiness;
    this.directory = directory;
    this.scheduler = scheduler;
    this.clock = clock;
    this.metrics = metrics;
    this.callbacks = callbacks;
    this.quotas = quotas;
    this.outboxWaits = outboxWaits;
    producerDeduplicator = new ProducerDeduplicator(state, log, directory, quotas, filters);
    keyDeduplicator = new KeyDeduplicator(state, log, directory, quotas);
    outboxDeduplicator = new OutboxDeduplicator(state, log, directory, quotas);
    prefetcher = new Prefetcher(state);
    chunk = new MessageChunk(prefetcher, state.getInstances(), directory);
  }

  /**
   * Takes a SEND frame, whose last messages may wait for {@link #runChunk}. If it throws, no
   * message of the frame is applied.
   */
  void onSend(ClientSession session, byte[] frame) {
    Principal principal = session.getPrincipal();
    principal.requireRole(Role.SEND);
    directory.requireRevision(0);
    prefetcher.prefetchBytes(frame, frame.length);
    arriving.wrap(frame, Frames.HEADER_BYTES, frame.length);
    while (arriving.advance()) {
      // It throws at a malformed message, before an earlier one has run.
    }
    SendBatch batch =
        session instanceof ForwardSession
            ? new ForwardBatch(
                session, frame, partitionId, state, scheduler, clock, metrics, outboxWaits)
            : new SendBatch(
                session,
                principal,
                Frames.getRequestId(frame),
                partitionId,
                scheduler,
                clock,
                metrics);
    arriving.wrap(frame, Frames.HEADER_BYTES, frame.length);
    for (int ordinal = 0; arriving.advance(); ordinal++) {
      chunk.add(batch, ordinal, arriving, getDeduplicator(batch, arriving));
      if (chunk.isFull()) {
        runChunk();
      }
    }
  }

  boolean hasChunk() {
    return chunk.getCount() > 0;
  }

  /** Runs or queues all messages that have arrived. */
  void runChunk() {
    if (!hasChunk()) {
      return;
    }
    @Nullable ActiveStream[] streams = chunk.resolveStreams();
    for (int index = 0; index < streams.length; ) {
      ActiveStream stream = streams[index];
      chunk.openMessage(index, message);
      advanceMessage();
      keyHash = chunk.getKeyHash(index);
      isAdmissionValid = false;
      onMessage(stream, chunk.getBatch(index), chunk.getOrdinal(index));
      index++;
      if (isAdmissionValid && chunk.isSuccessor(index) && readiness.canRunCallbacks()) {
        index = runSuccessors(requireNonNull(stream), index);
      }
    }
    chunk.clear();
  }

  /**
   * Runs the {@linkplain MessageChunk#isSuccessor successors} of the current message under its
   * admission, and moves their source's mark once. No entry is proposed meanwhile.
   *
   * @return the index of the first message that has not run
   */
  private int runSuccessors(ActiveStream stream, int firstIndex) {
    long sequence = message.getSequence();
    int checksum = message.getChecksum();
    Execution unlogged = null;
    int index = firstIndex;
    for (;
        chunk.isSuccessor(index) && !log.isFull() && scheduler.canRun(stream.tenant());
        index++) {
      advanceMessage();
      keyHash = chunk.getKeyHash(index);
      // Only a key of this partition has instances, so it needs no hash for routing.
      if (producerDeduplicator.isFiltered(stream, message)
          || !callbacks.findCurrentInstances(stream, keyHash, key)) {
        break;
      }
      Execution execution = callbacks.startMessage(stream, key, payload, ExecutionRouter.NO_HOPS);
      if (!execution.isStateOnly()) {
        unlogged = execution;
        break;
      }
      stream.tenant().chargeMessage(scheduler.getNowNanos());
      log.appendMessage(stream, keyHash, execution);
      sequence = message.getSequence();
      checksum = message.getChecksum();
    }
    log.appendMark(stream, message.getSourceId(), sequence, checksum);
    SendBatch batch = chunk.getBatch(firstIndex);
    batch.repeatLastOutcome(index - firstIndex);
    if (unlogged != null) {
      logOrSuspend(stream, batch, chunk.getOrdinal(index++), null, unlogged);
    }
    return index;
  }

  /** Gives {@code failure} to the messages that have not run. */
  void failChunk(Failure failure) {
    for (int index = 0; index < chunk.getCount(); index++) {
      addOutcome(chunk.getBatch(index), chunk.getOrdinal(index), Outcome.REJECTED, failure);
    }
    chunk.clear();
  }

  private boolean isOwnKey(ActiveStream stream) {
    return directory.getPartition(stream, key) == partitionId;
  }

  private void advanceMessage() {
    message.advance();
    key.wrap(message.getArray(), message.getKeyOffset(), message.getKeyLength());
    payload.wrap(message.getArray(), message.getPayloadOffset(), message.getPayloadLength());
  }

  private void onMessage(@Nullable ActiveStream stream, SendBatch batch, int ordinal) {
    if (stream == null || !batch.getPrincipal().canReach(stream.definition())) {
      addOutcome(batch, ordinal, Outcome.REJECTED, directory.explainMissing(message.getStreamId()));
      return;
    }
    Failure violation =
        isOwnKey(stream)
            ? MessageLimits.check(message, key)
            : directory.describeMoved(stream, partitionId);
    if (violation != null) {
      reject(stream, batch, ordinal, violation);
    } else if (waiting.hasMessages(stream.id())
        || !scheduler.canRun(stream.tenant())
        || decideOutcome(stream, batch, ordinal, null) != Task.Progress.DONE) {
      requestRows(stream, batch);
      enqueueMessage(stream, batch, ordinal);
    }
  }

  private Deduplicator getDeduplicator(SendBatch batch, MessageCursor message) {
    if (message.isSequenced()) {
      return keyDeduplicator;
    }
    return batch.isForwarded() ? outboxDeduplicator : producerDeduplicator;
  }

  /** Starts to load what the current message needs. */
  private void requestRows(ActiveStream stream, SendBatch batch) {
    callbacks.requestInstances(stream, key);
    getDeduplicator(batch, message).requestRows(message);
  }

  private WaitingMessage enqueueMessage(ActiveStream stream, SendBatch batch, int ordinal) {
    byte[] copy = Arrays.copyOfRange(message.getArray(), message.getStart(), message.getEnd());
    WaitingMessage task = new WaitingMessage(stream, batch, ordinal, copy, keyHash);
    waiting.add(WaitingWork.Kind.MESSAGES, stream, task);
    return task;
  }

  /**
   * Gives the current message its outcome or suspends it, unless it has to wait.
   *
   * @param task the message's task, if it is in its stream's queue
   */
  private Task.Progress decideOutcome(
      ActiveStream stream, SendBatch batch, int ordinal, @Nullable WaitingMessage task) {
    if (!readiness.canRunCallbacks(stream)) {
      outages.updateOutage(stream);
      if (stream.definition().isHeldAfterLoss()) {
        reject(stream, batch, ordinal, stream.describeHoldAfterLoss());
        return Task.Progress.DONE;
      } else if (replica.isOutOfSpace()) {
        reject(stream, batch, ordinal, VOLUME_FULL);
        return Task.Progress.DONE;
      }
      return Task.Progress.BLOCKED;
    }
    Tenant tenant = stream.tenant();
    Verdict verdict = getDeduplicator(batch, message).checkMessage(stream, message);
    Failure rejection = verdict.rejection();
    if (verdict.kind() == Verdict.Kind.BLOCKED) {
      return Task.Progress.BLOCKED;
    } else if (verdict.kind() == Verdict.Kind.DUPLICATE) {
      tenant.getMetrics().duplicates().add(1);
      addOutcome(batch, ordinal, Outcome.DUPLICATE, null);
      return Task.Progress.DONE;
    }
    if (rejection == null) {
      rejection =
          stream.modules().length == 0 ? describeMissingModule(stream) : tenant.checkRates();
    }
    if (rejection == null) {
      Task.Progress progress = callbacks.prepareMessage(stream, keyHash, key);
      if (progress != Task.Progress.DONE) {
        return progress;
      }
      rejection =
          batch.isForwarded() ? checkForwardedQuotas(stream) : quotas.checkMessage(stream, key);
    }
    // A refused forwarded message would block the messages of other keys behind it.
    if (rejection == null && !batch.isForwarded()) {
      rejection = quotas.checkRollouts(stream, key);
    }
    if (rejection != null) {
      reject(stream, batch, ordinal, rejection);
      return Task.Progress.DONE;
    }
    return runCallbacks(stream, batch, ordinal, task);
  }

  private @Nullable Failure checkForwardedQuotas(ActiveStream stream) {
    Failure refusal = quotas.checkForwarded(stream, key);
    boolean mustWait =
        message.getChecksum() != ForwardFrames.IN_CYCLE && quotas.isOutboxFull(stream);
    return refusal == null && mustWait ? ForwardBatch.OUTBOX_FULL : refusal;
  }

  private int getHopCount(ActiveStream stream, SendBatch batch) {
    if (!batch.isForwarded()) {
      return ExecutionRouter.NO_HOPS;
    }
    return quotas.isOutboxFull(stream) ? ExecutionRouter.IN_FULL_CYCLE : (int) message.getEpoch();
  }

  private static Failure describeMissingModule(ActiveStream stream) {
    String path = stream.definition().tenant() + "/" + stream.definition().name();
    return Failure.of(
        ErrorCode.NO_MODULE,
        "stream %s has no module to apply the message; deploy one with 'pawl module deploy %s/NAME FILE', and send again"
            .formatted(path, path));
  }

  private Task.Progress runCallbacks(
      ActiveStream stream, SendBatch batch, int ordinal, @Nullable WaitingMessage task) {
    log.proposeIfFull();
    Execution execution = callbacks.startMessage(stream, key, payload, getHopCount(stream, batch));
    return logOrSuspend(stream, batch, ordinal, task, execution);
  }

  private Task.Progress logOrSuspend(
      ActiveStream stream,
      SendBatch batch,
      int ordinal,
      @Nullable WaitingMessage task,
      Execution execution) {
    if (execution.isFinished() && !mustAwaitCatalog(batch, execution)) {
      logMessage(stream, batch, ordinal, execution);
      return Task.Progress.DONE;
    }
    // The message stays first in its queue, from which it runs again if the execution is abandoned.
    WaitingMessage first = task == null ? enqueueMessage(stream, batch, ordinal) : task;
    if (execution.isFinished()) {
      first.incompleteRevision = directory.getRevision();
      return task == null ? Task.Progress.DONE : Task.Progress.BLOCKED;
    }
    Deduplicator.Resumption resumption = getDeduplicator(batch, message).suspendMessage();
    callbacks.suspend(
        stream, execution, () -> first.onExecutionFinished(stream, resumption, execution));
    waiting.onMessageSuspended(stream.id());
    return task == null ? Task.Progress.DONE : Task.Progress.YIELDED;
  }

  private boolean mustAwaitCatalog(SendBatch batch, Execution execution) {
    return execution.hasMissedStream() && isRecent(batch);
  }

  private boolean isRecent(SendBatch batch) {
    return scheduler.getNowNanos() - batch.getArrivalNanos() < CATALOG_DELAY_NANOS;
  }

  private void logMessage(ActiveStream stream, SendBatch batch, int ordinal, Execution execution) {
    Failure refusal = execution.findRefusal();
    if (refusal == null && execution.hasSent()) {
      refusal = checkSends(stream, batch);
    }
    if (refusal != null) {
      reject(stream, batch, ordinal, refusal);
      return;
    }
    stream.tenant().chargeMessage(scheduler.getNowNanos());
    Deduplicator deduplicator = getDeduplicator(batch, message);
    deduplicator.logMessage(stream, message, keyHash, execution);
    // In a rollout, admission depends on the key.
    isAdmissionValid =
        deduplicator == producerDeduplicator && execution.isStateOnly() && !stream.hasRollout();
    watchdog.onMessageApplied();
    addOutcome(batch, ordinal, Outcome.APPLIED, null);
  }

  private @Nullable Failure checkSends(ActiveStream stream, SendBatch batch) {
    if (!batch.isForwarded() && quotas.isOverdrawn(stream.tenant())) {
      return OVERDRAWN;
    }
    int hopCount = batch.isForwarded() ? (int) message.getEpoch() : ExecutionRouter.NO_HOPS;
    return quotas.reserveQueues(stream, hopCount) ? null : TOO_MANY_QUEUES;
  }

  /** A sender retries after these two codes, so the stream's timers must wait for it. */
  private void reject(ActiveStream stream, SendBatch batch, int ordinal, Failure rejection) {
    if (rejection.code() == ErrorCode.QUOTA_EXCEEDED || rejection.code() == ErrorCode.UNAVAILABLE) {
      outages.onRefusal(stream);
    }
    addRejection(stream.tenant(), batch, ordinal, rejection);
  }

  private void addRejection(Tenant tenant, SendBatch batch, int ordinal, Failure rejection) {
    metrics.recordRejection(tenant.getMetrics(), rejection, scheduler.getNowNanos());
    addOutcome(batch, ordinal, Outcome.REJECTED, rejection);
  }

  private void addOutcome(
      SendBatch batch, int ordinal, Outcome outcome, @Nullable Failure rejection) {
    if (!batch.hasOutcomes()) {
      batchesWithOutcomes.add(batch);
    }
    batch.addOutcome(ordinal, outcome, rejection);
  }

  /** Drops the references to the last frame, which every leader would otherwise keep in memory. */
  void releaseFrame() {
    arriving.wrap(Bytes.EMPTY, 0, 0);
    message.wrap(Bytes.EMPTY, 0, 0);
    key.clear();
    payload.clear();
  }

  /** Passes all outcomes so far to the commit gate. */
  void releaseOutcomes() {
    for (SendBatch batch : batchesWithOutcomes) {
      if (batch.needsConfirmation()) {
        log.releaseAfterConfirmation(batch.takeReply());
      } else {
        log.releaseAfterCommit(batch.takeReply());
      }
    }
    batchesWithOutcomes.clear();
  }

  private final class WaitingMessage implements Task {
    private static final int OVERHEAD_BYTES = 96;

    private final Tenant tenant;
    private final int streamId;
    private final SendBatch batch;
    private final int ordinal;
    private final byte[] encoded;
    private final long encodedKeyHash;
    private boolean hasOutcome;

    /** The catalog revision that lacked a stream to which the message's callback sends. */
    private long incompleteRevision = -1;

    WaitingMessage(
        ActiveStream stream, SendBatch batch, int ordinal, byte[] encoded, long encodedKeyHash) {
      this.encodedKeyHash = encodedKeyHash;
      tenant = stream.tenant();
      streamId = stream.id();
      this.batch = batch;
      this.ordinal = ordinal;
      this.encoded = encoded;
    }

    private void makeCurrent() {
      message.wrap(encoded, 0, encoded.length);
      advanceMessage();
      keyHash = encodedKeyHash;
    }

    /** While it was suspended, the message may have timed out. */
    void onExecutionFinished(
        ActiveStream stream, Deduplicator.Resumption resumption, Execution execution) {
      if (hasOutcome || mustAwaitCatalog(batch, execution)) {
        incompleteRevision = directory.getRevision();
        return;
      }
      makeCurrent();
      Failure rejection = batch.checkToken(directory.getRevision());
      if (rejection == null) {
        rejection = resumption.resume(stream, message);
      }
      if (rejection == null) {
        hasOutcome = true;
        logMessage(stream, batch, ordinal, execution);
      } else {
        fail(rejection);
      }
    }

    @Override
    public Progress run() {
      if (hasOutcome) {
        return Progress.DONE;
      } else if (incompleteRevision == directory.getRevision() && isRecent(batch)) {
        return Progress.BLOCKED;
      }
      Failure tokenRefusal = batch.checkToken(directory.getRevision());
      if (tokenRefusal != null) {
        fail(tokenRefusal);
        return Progress.DONE;
      }
      makeCurrent();
      ActiveStream stream = directory.find(message.getStreamId());
      if (stream == null) {
        fail(directory.explainMissing(message.getStreamId()));
        return Progress.DONE;
      }
      return decideOutcome(stream, batch, ordinal, this);
    }

    @Override
    public void prefetchInstances() {
      if (state.getInstances().canExtendLoad()) {
        makeCurrent();
        ActiveStream stream = directory.find(message.getStreamId());
        if (stream != null) {
          requestRows(stream, batch);
        }
      }
    }

    @Override
    public void fail(Failure failure) {
      if (hasOutcome) {
        return;
      }
      hasOutcome = true;
      ActiveStream stream = directory.find(streamId);
      if (stream == null) {
        addRejection(tenant, batch, ordinal, failure);
        return;
      }
      reject(stream, batch, ordinal, failure);
      if (failure.equals(Tenant.PARTITION_DELAY) && !stream.isHeld()) {
        watchdog.onMessageTimeout(scheduler.getNowNanos());
      }
    }

    @Override
    public int getSizeBytes() {
      return encoded.length + OVERHEAD_BYTES;
    }
  }
}
