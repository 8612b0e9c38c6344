package dev.pawl.protocol;

/**
 * What a callback emitted.
 *
 * @param sequence rises within the partition, over all its streams
 * @param originalId the id that it had before a restore, or empty
 */
public record Output(
    int partition,
    long sequence,
    String tenant,
    String stream,
    String module,
    String key,
    long generation,
    long timeMillis,
    byte[] payload,
    String originalId) {
  /** Creates an output that no backup has restored. */
  public Output(
      int partition,
      long sequence,
      String tenant,
      String stream,
      String module,
      String key,
      long generation,
      long timeMillis,
      byte[] payload) {
    this(partition, sequence, tenant, stream, module, key, generation, timeMillis, payload, "");
  }

  /** Returns the id of an output that was emitted at this position. */
  public static String formatId(int partition, long sequence) {
    return partition + "-" + sequence;
  }

  /** Returns an identifier that is unique in the cluster, and the same in every delivery. */
  public String getId() {
    return originalId.isEmpty() ? formatId(partition, sequence) : originalId;
  }
}
