package dev.pawl.control.node;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The control loop's access to the other loops of its node. */
public interface PartitionLoops {
  /** Runs {@code task} on each partition loop, and then {@code onDone} on the control loop. */
  <T> void gather(Function<Reconciler, T> task, Consumer<List<T>> onDone);

  /** Runs {@code onDone} on the control loop, once each loop's log writes so far are durable. */
  void awaitDurability(Runnable onDone);
}
