package dev.pawl.protocol;

/**
 * A callback that trapped.
 *
 * @param callback {@code message}, {@code timer} or {@code upgrade}
 * @param argument the timer id or previous version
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
    String reason) {
  public String getId() {
    return partition + "-" + sequence;
  }
}
