package dev.pawl.protocol;

/** What a callback emitted. {@code sequence} rises within the partition, over all its streams. */
public record Output(
    int partition,
    long sequence,
    String tenant,
    String stream,
    String module,
    String key,
    long generation,
    long timeMillis,
    byte[] payload) {
  /** Returns an identifier that is unique in the cluster, and the same in every delivery. */
  public String getId() {
    return partition + "-" + sequence;
  }
}
