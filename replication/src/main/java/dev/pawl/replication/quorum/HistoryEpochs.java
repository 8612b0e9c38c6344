package dev.pawl.replication.quorum;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The history epochs of a log, up to some entry.
 *
 * <p>A group begins in epoch 0. An operator's override may give up committed entries, so the group
 * continues in a new epoch. Within one epoch, a committed entry is never lost or replaced. A state
 * machine that derives its counters from the epoch therefore never issues a value twice.
 *
 * <p>An epoch is chosen outside the group, above every earlier one, even one of which the surviving
 * log has no trace. It is about the number of seconds from 2026 to the override. It forms the upper
 * half of a term, so every entry names its epoch, and a newer epoch wins every election.
 *
 * @param starts one for each epoch after epoch 0 that has an entry in this log, in ascending order
 */
public record HistoryEpochs(List<Start> starts) {
  /** Those of a group that has been through no override. */
  public static final HistoryEpochs INITIAL = new HistoryEpochs(List.of());

  public static final long MAX_EPOCH = Integer.MAX_VALUE;

  private static final Instant EPOCH_ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  /** Leaves half of the range for later epochs if a clock is decades ahead. */
  private static final long MAX_CLOCK_EPOCH = MAX_EPOCH / 2;

  /** The entry at {@code index} is the first of {@code epoch}. */
  public record Start(long epoch, long index) {}

  public HistoryEpochs {
    starts = List.copyOf(starts);
  }

  /** Returns the epoch of the last entry. */
  public long getLastEpoch() {
    return starts.isEmpty() ? 0 : starts.getLast().epoch();
  }

  /** Returns the epoch of the entry at {@code index}. */
  public long getEpochAt(long index) {
    return starts.stream()
        .filter(start -> start.index() <= index)
        .mapToLong(Start::epoch)
        .max()
        .orElse(0);
  }

  /** Returns these epochs after one more entry, which has {@code term} and {@code index}. */
  public HistoryEpochs withEntry(long term, long index) {
    if (getEpochOfTerm(term) <= getLastEpoch()) {
      return this;
    }
    List<Start> extended = new ArrayList<>(starts);
    extended.add(new Start(getEpochOfTerm(term), index));
    return new HistoryEpochs(extended);
  }

  public static long getEpochOfTime(long epochMillis) {
    return Math.min((epochMillis - EPOCH_ORIGIN.toEpochMilli()) / 1_000, MAX_CLOCK_EPOCH);
  }

  public static long getEpochOfTerm(long term) {
    return term >>> Integer.SIZE;
  }

  public static long getFirstTerm(long epoch) {
    return epoch << Integer.SIZE;
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarint(starts.size());
    starts.forEach(start -> writer.writeVarint(start.epoch()).writeVarint(start.index()));
  }

  public static HistoryEpochs readFrom(WireReader reader) {
    List<Start> starts = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      starts.add(new Start(reader.readVarint(), reader.readVarint()));
    }
    return new HistoryEpochs(starts);
  }
}
