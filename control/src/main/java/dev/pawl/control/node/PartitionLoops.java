package dev.pawl.control.node;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The control loop's access to the other loops of its node. */
public interface PartitionLoops {
  /** Runs {@code task} on each partition loop, and then {@code onDone} on the control loop. */
  <T> void gather(Function<Reconciler, T> task, Consumer<List<T>> onDone);

  /** Like {@link #gather}, but wakes no loop, so an idle one waits for its next heartbeat. */
  <T> void gatherLazily(Function<Reconciler, T> task, Consumer<List<T>> onDone);
}
