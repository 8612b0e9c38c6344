package dev.pawl.engine.state.rows;

import dev.pawl.engine.state.memory.ResourceUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A partition's counters and cursors for one stream. */
public final class StreamState {
  private final int id;
  private final int tenantId;
  private final ResourceUsage usage;
  final List<Integer> moduleIds = new ArrayList<>(1);
  final Map<Integer, Long> cursorsBySubscriptionId = new TreeMap<>();

  /** The last output that was dropped because no subscription needed it. */
  long lastTrimmedSequence;

  /** The position of the record that dropped that output. */
  long lastTrimPosition;

  /** The partition's last sequence when the stream was dropped, or 0. */
  long lastDroppedSequence;

  /** Whether this object remains only until the stream's rows are deleted. */
  boolean isDropped;

  boolean isDirty;

  StreamState(int id, int tenantId, ResourceUsage usage) {
    this.id = id;
    this.tenantId = tenantId;
    this.usage = usage;
  }

  /** Returns a subscription's committed cursor, or 0 if it has committed none here. */
  public long getCursor(int subscriptionId) {
    return cursorsBySubscriptionId.getOrDefault(subscriptionId, 0L);
  }

  /** Returns the modules that have had an instance here. */
  public List<Integer> getModuleIds() {
    return List.copyOf(moduleIds);
  }

  public void setCursor(int subscriptionId, long cursor) {
    cursorsBySubscriptionId.put(subscriptionId, cursor);
  }

  /** Notes that the record at {@code position} has dropped the outputs up to {@code sequence}. */
  public void setLastTrim(long sequence, long position) {
    lastTrimmedSequence = sequence;
    lastTrimPosition = position;
  }

  /** Releases the outputs and dead letters up to the partition's {@code lastSequence}. */
  public void markDropped(long lastSequence) {
    lastDroppedSequence = lastSequence;
    isDropped = true;
  }

  public boolean isDropped() {
    return isDropped;
  }

  public int getId() {
    return id;
  }

  public int getTenantId() {
    return tenantId;
  }

  public ResourceUsage getUsage() {
    return usage;
  }

  public long getLastTrimmedSequence() {
    return lastTrimmedSequence;
  }

  public long getLastTrimPosition() {
    return lastTrimPosition;
  }

  /** Returns the sequence up to which outputs, or dead letters, are gone or being deleted. */
  public long getLastReleasedSequence(boolean isDeadLetter) {
    return isDeadLetter ? lastDroppedSequence : Math.max(lastDroppedSequence, lastTrimmedSequence);
  }
}
