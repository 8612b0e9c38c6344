package dev.pawl.engine.feature;

import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The events of one term. Hooks run in the order of their features. */
public final class LeaderHooks {
  /** A frame that none of these takes must be a request. */
  public final List<FrameHandler> frameHandlers = new ArrayList<>();

  /** Runs buffered messages, which must precede a request, a new catalog or a turn. */
  public final List<Runnable> inputBarrier = new ArrayList<>();

  /** Gives the scheduler the work that has become ready. */
  public final List<Runnable> turnStart = new ArrayList<>();

  /** Runs after the scheduler, and before the entry is proposed. */
  public final List<Runnable> turnEnd = new ArrayList<>();

  /** Passes what awaits the turn's records to the commit gate. */
  public final List<Runnable> beforeProposal = new ArrayList<>();

  /** Returns the monotonic time of a turn that no event will cause, or Long.MAX_VALUE. */
  public final List<LongSupplier> deadlines = new ArrayList<>();

  /** This node has a new catalog. */
  public final List<Runnable> definitionsChanged = new ArrayList<>();

  /** Drops what has expired or was removed. The catalog is current. */
  public final List<Runnable> sweepStart = new ArrayList<>();

  /** The same for each stream, a few in each turn. */
  public final List<Consumer<StreamState>> streamSweep = new ArrayList<>();

  /** A node has reported a refusal or a delay. */
  public final List<Consumer<RefusalScope>> refusalNotice = new ArrayList<>();

  /** Follows the record of a key's erasure. */
  public final List<ErasureListener> keyErased = new ArrayList<>();

  /** Returns memory that counts with the partition's tables. */
  public final List<LongSupplier> heldBytes = new ArrayList<>();

  /** Releases what the term holds. Every open call has failed. */
  public final List<Runnable> closing = new ArrayList<>();
}
