package dev.pawl.protocol.values;

import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.wire.Sha256;
import java.nio.charset.StandardCharsets;

/**
 * What the catalog stores for the connectors: webhooks, and what Kafka neither fences nor retains.
 * See {@link ClusterFeature#CONNECTOR_BINDINGS}.
 */
public sealed interface ConnectorBinding {
  /** Returns the first 64 bits of the SHA-256 of {@code name}, which must not outlast a tenant. */
  static long hashName(String name) {
    return Long.parseUnsignedLong(
        Sha256.computeHex(name.getBytes(StandardCharsets.UTF_8)), 0, 2 * Long.BYTES, 16);
  }

  /** A binding that is deleted with its stream. */
  sealed interface StreamBinding extends ConnectorBinding {
    int streamId();

    /** Returns this binding for {@code newStreamId}, which is a restored copy of its stream. */
    StreamBinding moveToStream(int newStreamId);
  }

  /**
   * A stream name under which a source may have delivered records, to a stream or as dead letters.
   *
   * @param version the catalog's, when the name was last used
   * @param isRemoved whether the name's last stream was removed on request. Otherwise it had none,
   *     or a restore may have omitted it
   * @param lossIdFloor the catalog's at {@code version}, which an accepted loss changes
   */
  record UsedName(
      long tenantHash, long streamHash, long version, boolean isRemoved, int lossIdFloor)
      implements ConnectorBinding {
    /** Stands for all names that the catalog has evicted, so every later stream is a namesake. */
    public static final UsedName ANY = new UsedName(0, 0, 0, false, 0);

    public UsedName withoutRemoval() {
      return new UsedName(tenantHash, streamHash, version, false, lossIdFloor);
    }
  }

  /**
   * A stream that was created under a {@link UsedName}. It takes no record of a source before it
   * has a {@link SourceStart} for that source.
   *
   * @param followsRemoval {@link UsedName#isRemoved} at the creation; false after a restore
   * @param lossIdFloor that of the name
   */
  record Namesake(int streamId, boolean followsRemoval, int lossIdFloor) implements StreamBinding {
    @Override
    public Namesake moveToStream(int newStreamId) {
      return new Namesake(newStreamId, false, 0);
    }
  }

  /**
   * The sequence of a named source below which no record is for this stream. It changes only after
   * the source was deleted.
   *
   * @param isAfterRemoval whether the streams that took the earlier records were removed on
   *     request. Otherwise Pawl may have lost those records
   * @param deliveredOffset the Kafka offset before which those streams are known to have got every
   *     record that is no dead letter, whichever cluster the source feeds later
   * @param isReleased whether the source was deleted, so that its next open may lower the start
   */
  record SourceStart(
      int streamId,
      String source,
      long sequence,
      boolean isAfterRemoval,
      long deliveredOffset,
      boolean isReleased)
      implements StreamBinding {
    @Override
    public SourceStart moveToStream(int newStreamId) {
      return new SourceStart(
          newStreamId, source, sequence, isAfterRemoval, deliveredOffset, isReleased);
    }

    public SourceStart release() {
      return new SourceStart(streamId, source, sequence, isAfterRemoval, deliveredOffset, true);
    }

    /** Returns the start that replaces this released one, which is not above {@code proposed}. */
    public SourceStart lowerTo(SourceStart proposed) {
      return new SourceStart(
          streamId,
          source,
          Math.min(sequence, proposed.sequence),
          isAfterRemoval,
          Math.min(deliveredOffset, proposed.deliveredOffset),
          false);
    }
  }

  /**
   * A sink that has stored a cursor of this subscription.
   *
   * @param streamId a stream, or {@link PartitionRequest#ALL_STREAMS}
   * @param version the catalog's at the registration, which is positive
   */
  record SinkName(int streamId, String subscription, String sink, long version)
      implements StreamBinding {
    @Override
    public SinkName moveToStream(int newStreamId) {
      return new SinkName(newStreamId, subscription, sink, version);
    }
  }

  /** The webhook of a subscription, with which it is deleted. */
  record WebhookBinding(int streamId, String subscription, Webhook webhook)
      implements StreamBinding {
    @Override
    public WebhookBinding moveToStream(int newStreamId) {
      return new WebhookBinding(newStreamId, subscription, webhook);
    }
  }
}
