package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.node.Reconciler;
import dev.pawl.control.rpc.Responder;
import dev.pawl.engine.Engine;
import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.forwarding.ForwardSession;
import dev.pawl.engine.log.TenantExtracts;
import dev.pawl.engine.metrics.Counter;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.ReplicaListener;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.host.ReplicaHost;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A loop that hosts partitions: an engine, its replicas and their reconciler. */
final class PartitionLoop implements NodeLoop {
  private final Clock clock;
  private final LoopResources resources;
  private final Engine engine;
  private final LoopForwarding forwarding;
  private final ReplicaHost host;
  private final Reconciler reconciler;
  private final IntakeQueue intake;
  private final ChangeReporter changeReporter;
  private final HistoryRedactor historyRedactor;
  private final StageSampler sampler;
  private final Queue<Runnable> deferredTasks = new ConcurrentLinkedQueue<>();
  private final Counter cachedEntryBytes = new Counter();
  private final Counter flushBytes = new Counter();
  private long revision;

  PartitionLoop(
      int loopIndex,
      int loopCount,
      NodeSettings settings,
      long bootId,
      Clock clock,
      LoopResources resources,
      Engine engine,
      LoopForwarding forwarding,
      IntakeQueue intake,
      ChangeReporter changeReporter,
      HistoryRedactor historyRedactor,
      StageLatencies stageLatencies,
      ReplicaListener listener) {
    int nodeId = settings.spec().id();
    this.clock = clock;
    this.resources = resources;
    this.engine = engine;
    this.forwarding = forwarding;
    this.intake = intake;
    this.changeReporter = changeReporter;
    this.historyRedactor = historyRedactor;
    host =
        new ReplicaHost(
            nodeId,
            bootId,
            settings.replication(),
            clock,
            resources.random(),
            resources.storage(),
            resources.transport(),
            engine,
            listener);
    reconciler =
        new Reconciler(
            nodeId,
            loopIndex,
            loopCount,
            settings.control(),
            host,
            resources.storage().getRecoveredGroupIds());
    sampler = new StageSampler(clock, stageLatencies, this::onBatchAnswered);
  }

  /**
   * Other threads call only this, {@link #postClientFrame}, {@link #postForwardFrame}, {@link
   * #defer} and {@link ReplicaHost#tryDeferFrame}.
   */
  void post(Runnable task) {
    resources.executor().execute(task);
  }

  void postClientFrame(ClientSession session, byte[] frame) {
    intake.addFrame(session, frame);
  }

  void postForwardFrame(int fromNodeId, byte[] frame) {
    if (Frames.getType(frame) == ForwardFrames.RELAYED) {
      post(() -> forwarding.onRelayedFrame(fromNodeId, frame, intake::addFrame));
    } else {
      intake.addFrame(new ForwardSession(fromNodeId, forwarding), frame);
    }
  }

  /** Counts messages that reached no partition. Thread-safe. */
  void postRefusals(int tenantId, Failure refusal, int messageCount) {
    EngineMetrics metrics = engine.getMetrics();
    post(
        () ->
            metrics.recordRefusals(
                metrics.getOrCreateTenant(tenantId),
                refusal,
                messageCount,
                clock.getMonotonicNanos()));
  }

  /** Runs {@code task} in the next turn, without causing one. */
  void defer(Runnable task) {
    deferredTasks.add(task);
  }

  /** Thread-safe. */
  long getUsedBytes(HeapUsage.Part part) {
    EngineMetrics metrics = engine.getMetrics();
    return switch (part) {
      case EXECUTIONS -> metrics.getExecutionBytes().get();
      case QUEUED_WORK -> metrics.getQueuedBytes().get() + intake.getForwardedBytes();
      case UNFLUSHED_ROWS -> metrics.getUnflushedBytes().get();
      case LOG_ENTRIES -> cachedEntryBytes.get();
      case FLUSHES -> flushBytes.get();
      case INSTANCES -> metrics.getInstanceMemoryBytes().get();
      default -> 0;
    };
  }

  ReplicaHost getHost() {
    return host;
  }

  Engine getEngine() {
    return engine;
  }

  Reconciler getReconciler() {
    return reconciler;
  }

  void onCatalog(Catalog catalog, boolean isCurrent, boolean isInitialBoot) {
    forwarding.setCatalog(catalog);
    host.setApplyLagReportEnabled(catalog.isEnabled(ClusterFeature.APPLY_LAG_REPORTS));
    if (catalog.isEnabled(ClusterFeature.MEMORY_REPORTS)) {
      host.enableMemoryReports(engine.getMemory()::getTenantLimitPermille);
    }
    if (catalog.isEnabled(ClusterFeature.HISTORY_EXTRACTS)) {
      resources.storage().setHistorySplitter(new TenantExtracts());
    }
    if (catalog.getRevision() > revision) {
      revision = catalog.getRevision();
      engine.setDefinitions(catalog);
    }
    reconciler.onCatalog(catalog, isCurrent, isInitialBoot);
  }

  private void onBatchAnswered(long latencyNanos) {
    reconciler.recordLatency(latencyNanos);
    intake.onBatchAnswered(latencyNanos);
  }

  private void onClientFrame(IntakeQueue.Arrival arrival) {
    ClientSession session = arrival.session();
    byte[] frame = arrival.frame();
    session.releaseFrame(frame);
    Failure refusal = session.checkToken();
    if (refusal != null) {
      Responder.of(session, frame).fail(refusal);
      return;
    }
    if (Frames.getType(frame) == Frames.SEND) {
      reconciler.recordIntake(Frames.getGroupId(frame), frame.length);
      session = sampler.startBatch(session, arrival.timeNanos());
    } else if (Frames.getType(frame) == ForwardFrames.MESSAGES) {
      reconciler.recordIntake(Frames.getGroupId(frame), frame.length);
    } else if (session instanceof ForwardSession peer) {
      forwarding.onAnswer(peer);
    }
    engine.onClientFrame(
        changeReporter.interceptChange(historyRedactor.interceptCall(session, frame), frame),
        frame);
  }

  @Override
  public void endTurn() {
    long startNanos = clock.getMonotonicNanos();
    for (Runnable task = deferredTasks.poll(); task != null; task = deferredTasks.poll()) {
      task.run();
    }
    intake.runDueFrames(this::onClientFrame, engine::runArrivedMessages, engine::isCongested);
    engine.endTurn();
    sampler.onEntriesProposed();
    host.endTurn();
    cachedEntryBytes.set(host.getCachedBytes());
    flushBytes.set(host.getFlushBytes());
    host.recordTurn(clock.getMonotonicNanos() - startNanos);
  }

  @Override
  public long getNextDeadlineNanos() {
    return Math.min(
        intake.getNextDeadlineNanos(engine::isCongested),
        Math.min(engine.getNextDeadlineNanos(), host.getNextDeadlineNanos()));
  }

  @Override
  public List<ReplicaStatus> getReplicaStatuses() {
    return reconciler.getReplicaStatuses();
  }

  @Override
  public EngineMetrics findEngineMetrics() {
    return engine.getMetrics();
  }

  @Override
  public void close() {
    host.close();
  }
}
