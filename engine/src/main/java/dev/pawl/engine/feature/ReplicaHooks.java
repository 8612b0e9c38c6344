package dev.pawl.engine.feature;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/** The events of one replica, whether or not it leads. Hooks run in the order of their features. */
public final class ReplicaHooks {
  /** Runs at the start of each turn of the event loop. */
  public interface TurnListener {
    void onTurn(long epochMillis, boolean isLeader);
  }

  /** Runs before the leader's hooks of a turn. */
  public final List<TurnListener> turnStart = new ArrayList<>();

  /** Each frame is offered to these before the leader gets it. */
  public final List<FrameHandler> frameHandlers = new ArrayList<>();

  /** Follows each attempt to apply a committed entry, with the previous entry's time. */
  public final List<LongConsumer> entryApplied = new ArrayList<>();

  /** A flush has collected the state. */
  public final List<Runnable> changesCollected = new ArrayList<>();

  /** Reads of the store now see that flush. */
  public final List<Runnable> changesStored = new ArrayList<>();

  /** If one is true, the replica makes no progress as a leader, and hands over. */
  public final List<BooleanSupplier> stuckChecks = new ArrayList<>();

  /** Runs after the last term has ended. */
  public final List<Runnable> closing = new ArrayList<>();

  /** Returns a number that rises with each decided change, or 0 for an unknown nonce. */
  public LongUnaryOperator changeOrder = _ -> 0;
}
