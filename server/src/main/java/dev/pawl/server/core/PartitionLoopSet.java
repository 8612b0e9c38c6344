package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.node.PartitionLoops;
import dev.pawl.control.node.Reconciler;
import dev.pawl.control.placement.Loops;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node's partition loops, as other threads reach them. */
final class PartitionLoopSet implements PartitionLoops {
  private final List<PartitionLoop> loops;
  private final Executor controlExecutor;
  private final StageLatencies stageLatencies;

  PartitionLoopSet(
      List<PartitionLoop> loops, Executor controlExecutor, StageLatencies stageLatencies) {
    this.loops = loops;
    this.controlExecutor = controlExecutor;
    this.stageLatencies = stageLatencies;
  }

  StageLatencies getStageLatencies() {
    return stageLatencies;
  }

  /** Counts the control loop too. */
  int getLoopCount() {
    return loops.size() + 1;
  }

  PartitionLoop getLoop(int loopIndex) {
    return loops.get(loopIndex - 1);
  }

  void publishCatalog(Catalog catalog, boolean isCurrent, boolean isInitialBoot) {
    loops.forEach(loop -> loop.post(() -> loop.onCatalog(catalog, isCurrent, isInitialBoot)));
  }

  /** Call it before the loops run. */
  void setRefusalReporter(Consumer<RefusalScope> reporter) {
    loops.forEach(loop -> loop.getEngine().setRefusalReporter(reporter));
  }

  void holdTimers(HoldTimers notice) {
    loops.forEach(loop -> loop.post(() -> loop.getEngine().holdTimers(notice)));
  }

  /** Queues a client frame for the loop of its partition. */
  void postClientFrame(ClientSession session, byte[] frame) {
    PartitionLoop loop = getLoop(Loops.getLoopIndex(Frames.getGroupId(frame), getLoopCount()));
    loop.postClientFrame(session, frame);
  }

  @Override
  public <T> void gather(Function<Reconciler, T> task, Consumer<List<T>> onDone) {
    collect(PartitionLoop::post, task, onDone);
  }

  @Override
  public <T> void gatherLazily(Function<Reconciler, T> task, Consumer<List<T>> onDone) {
    collect(PartitionLoop::defer, task, onDone);
  }

  /** Runs {@code task} on each loop. The last to finish passes all results to the control loop. */
  private <T> void collect(
      BiConsumer<PartitionLoop, Runnable> submitter,
      Function<Reconciler, T> task,
      Consumer<List<T>> onDone) {
    List<T> results = new ArrayList<>();
    Consumer<T> onResult =
        result -> {
          synchronized (results) {
            results.add(result);
            if (results.size() == loops.size()) {
              controlExecutor.execute(() -> onDone.accept(results));
            }
          }
        };
    for (PartitionLoop loop : loops) {
      submitter.accept(loop, () -> onResult.accept(task.apply(loop.getReconciler())));
    }
  }
}
