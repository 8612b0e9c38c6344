package dev.pawl.engine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a partition holds for one stream, besides its instances and source marks. */
public final class StreamState {
  private final int id;
  private final int tenantId;
  private final Tally tally;
  private final RetainedList outputs = new RetainedList();
  private final RetainedList deadLetters = new RetainedList();
  final List<Integer> moduleIds = new ArrayList<>(1);
  final Map<Integer, Long> cursorsBySubscriptionId = new TreeMap<>();
  long lastTrimmedSequence;
  boolean isDirty;

  StreamState(int id, int tenantId, Tally tally) {
    this.id = id;
    this.tenantId = tenantId;
    this.tally = tally;
  }

  /** Returns a subscription's committed cursor, or 0 if it has committed none here. */
  public long getCursor(int subscriptionId) {
    return cursorsBySubscriptionId.getOrDefault(subscriptionId, 0L);
  }

  /** Returns the modules that have had an instance here. */
  public List<Integer> getModuleIds() {
    return List.copyOf(moduleIds);
  }

  public int getId() {
    return id;
  }

  public int getTenantId() {
    return tenantId;
  }

  public Tally getTally() {
    return tally;
  }

  public RetainedList getOutputs() {
    return outputs;
  }

  public RetainedList getDeadLetters() {
    return deadLetters;
  }

  public long getLastTrimmedSequence() {
    return lastTrimmedSequence;
  }
}
