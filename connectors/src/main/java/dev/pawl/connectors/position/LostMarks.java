package dev.pawl.connectors.position;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.protocol.PartitionRequest.MarkedMessage;
import java.util.HashSet;
import java.util.Set;

/**
 * The marks whose records Kafka has lost without a new leader epoch. Such a mark covers records
 * that were applied and new ones alike. That is an error, until an operator's reset of the offset
 * accepts that they all become dead letters.
 */
public final class LostMarks {
  private final int resetEpoch;
  private final Set<MarkedMessage> marks = new HashSet<>();

  /** {@code resetEpoch} is the leader epoch at the last reset, or {@link LogPosition#NO_EPOCH}. */
  public LostMarks(int resetEpoch) {
    this.resetEpoch = resetEpoch;
  }

  /** Returns false, and adds nothing, if no reset has accepted a loss in the mark's epoch. */
  public boolean tryAdd(MarkedMessage mark) {
    if (LogPosition.getEpoch(mark.sequence()) > resetEpoch) {
      return false;
    }
    marks.add(mark);
    return true;
  }

  public boolean contains(MarkedMessage mark) {
    return marks.contains(mark);
  }
}
