package dev.pawl.connectors.position;

import dev.pawl.connectors.kafka.RecordChecksums;

/**
 * The checksums that a source sends with the records of one topic, and finds in its marks. Release
 * 0.2.0 sent {@code topicHash} itself, which says nothing about the record.
 *
 * <pre>
 * | the high 12 bits of topicHash | the low 20 bits of the record's checksum |
 * </pre>
 *
 * @param topicHash that of the topic's id
 */
public record MarkChecksums(int topicHash) {
  private static final int CONTENT_MASK = (1 << 20) - 1;

  /** {@code recordChecksum} is from {@link RecordChecksums#computeChecksum}. */
  public int toMarkChecksum(long recordChecksum) {
    return (topicHash & ~CONTENT_MASK) | ((int) recordChecksum & CONTENT_MASK);
  }

  boolean isOfTopic(int markChecksum) {
    return ((markChecksum ^ topicHash) & ~CONTENT_MASK) == 0;
  }

  public boolean hasContent(int markChecksum) {
    return markChecksum != topicHash;
  }
}
