package dev.pawl.protocol;

import java.util.List;

/**
 * A callback that trapped.
 *
 * @param callback {@code message}, {@code timer} or {@code upgrade}
 * @param argument the timer id or previous version
 * @param logLines the last that the callback logged
 */
public record DeadLetter(
    int partition,
    long sequence,
    String module,
    String key,
    int moduleVersion,
    String callback,
    int argument,
    long timeMillis,
    byte[] input,
    String reason,
    List<String> logLines) {
  /** Creates a dead letter that has no log lines. */
  public DeadLetter(
      int partition,
      long sequence,
      String module,
      String key,
      int moduleVersion,
      String callback,
      int argument,
      long timeMillis,
      byte[] input,
      String reason) {
    this(
        partition,
        sequence,
        module,
        key,
        moduleVersion,
        callback,
        argument,
        timeMillis,
        input,
        reason,
        List.of());
  }

  public String getId() {
    return partition + "-" + sequence;
  }
}
