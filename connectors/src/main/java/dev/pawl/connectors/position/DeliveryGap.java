package dev.pawl.connectors.position;

/**
 * A range of offsets that includes each one which a checkpoint has passed, although the stream that
 * had the record's name in this cluster may not have got it: after a reset, beyond the reach of a
 * token, or while the source fed another cluster. It may include others too. Its text is {@code
 * CLUSTER_ID:FIRST_OFFSET:END_OFFSET}.
 *
 * @param clusterId that of Pawl, or 0 if none is stored
 */
record DeliveryGap(long clusterId, long firstOffset, long endOffset) {
  static final DeliveryGap NONE = new DeliveryGap(0, 0, 0);

  static DeliveryGap parse(String text) {
    String[] fields = text.split(":", 3);
    return new DeliveryGap(
        Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
  }

  String encode() {
    return clusterId + ":" + firstOffset + ":" + endOffset;
  }

  boolean containsOffset(long offset) {
    return firstOffset <= offset && offset < endOffset;
  }

  /** Returns the highest offset up to {@code maxOffset} that follows no offset of this gap. */
  long findDeliveredEnd(long maxOffset) {
    return isEmpty() ? maxOffset : Math.min(firstOffset, maxOffset);
  }

  DeliveryGap withRange(long first, long end) {
    if (first >= end) {
      return this;
    }
    return isEmpty()
        ? new DeliveryGap(clusterId, first, end)
        : new DeliveryGap(clusterId, Math.min(firstOffset, first), Math.max(endOffset, end));
  }

  /** Returns what remains once the offsets from {@code first} up to {@code end} are delivered. */
  DeliveryGap withoutRange(long first, long end) {
    return first <= firstOffset
        ? new DeliveryGap(clusterId, Math.clamp(end, firstOffset, endOffset), endOffset)
        : this;
  }

  /** Another cluster may have got every record before {@code settledOffset}. */
  DeliveryGap withCluster(long newClusterId, long settledOffset) {
    return new DeliveryGap(newClusterId, firstOffset, endOffset)
        .withRange(0, clusterId == 0 || clusterId == newClusterId ? 0 : settledOffset);
  }

  private boolean isEmpty() {
    return firstOffset == endOffset;
  }
}
