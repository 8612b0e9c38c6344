package dev.pawl.protocol.values;

/**
 * The cluster's life from one history epoch of its catalog to the next. An incarnation allocates
 * its ids above those of its ancestors. But if an accepted loss leaves no trace of an incarnation,
 * its successor is its sibling, and may give the same ids to other objects.
 *
 * @param id random
 * @param parentEpoch the history epoch of the catalog from which it continued
 * @param idFloor the id above which it allocates
 */
public record Incarnation(long id, long parentEpoch, long historyEpoch, int idFloor) {
  /** Returns whether {@code epoch} belongs to a sibling of which this one had no trace. */
  public boolean hasForgotten(long epoch) {
    return parentEpoch < epoch && epoch < historyEpoch;
  }
}
