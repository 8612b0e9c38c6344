package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.node.PartitionLoops;
import dev.pawl.control.node.Reconciler;
import dev.pawl.control.placement.Loops;
import dev.pawl.protocol.ClientSession;
import dev.pawl.protocol.Frames;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node's partition loops, as other threads reach them. */
final class PartitionLoopSet implements PartitionLoops {
  private final List<PartitionLoop> loops;
  private final Executor controlExecutor;

  PartitionLoopSet(List<PartitionLoop> loops, Executor controlExecutor) {
    this.loops = loops;
    this.controlExecutor = controlExecutor;
  }

  /** Counts the control loop too. */
  int getLoopCount() {
    return loops.size() + 1;
  }

  PartitionLoop getLoop(int loopIndex) {
    return loops.get(loopIndex - 1);
  }

  void publishCatalog(Catalog catalog, boolean isCurrent) {
    loops.forEach(loop -> loop.post(() -> loop.onCatalog(catalog, isCurrent)));
  }

  /** Queues a client frame for the loop of its partition. */
  void postClientFrame(ClientSession session, byte[] frame) {
    PartitionLoop loop = getLoop(Loops.getLoopIndex(Frames.getGroupId(frame), getLoopCount()));
    loop.post(() -> loop.onClientFrame(session, frame));
  }

  @Override
  public <T> void gather(Function<Reconciler, T> task, Consumer<List<T>> onDone) {
    List<T> results = new ArrayList<>();
    for (PartitionLoop loop : loops) {
      loop.post(
          () -> {
            T result = task.apply(loop.getReconciler());
            controlExecutor.execute(
                () -> {
                  results.add(result);
                  if (results.size() == loops.size()) {
                    onDone.accept(results);
                  }
                });
          });
    }
  }
}
