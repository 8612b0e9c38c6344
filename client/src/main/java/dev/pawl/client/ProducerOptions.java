package dev.pawl.client;

import dev.pawl.client.internal.producer.SenderOptions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import java.time.Duration;

/**
 * How a {@link Producer} buffers and retries.
 *
 * @param deliveryTimeout how long a message is retried; at most {@link #MAX_DELIVERY_TIMEOUT}
 * @param bufferBytes the limit on unanswered messages, of which one source gets at most half
 * @param maxLinger the limit on the delay between batches, which follows the rate and node count
 * @param retriesQuotaRefusals whether {@link ErrorCode#QUOTA_EXCEEDED} is retried until the
 *     delivery timeout, which suits bulk loads, instead of being reported at once
 */
public record ProducerOptions(
    Duration deliveryTimeout, long bufferBytes, Duration maxLinger, boolean retriesQuotaRefusals)
    implements SenderOptions {
  /** Leaves a margin within the retention of an ephemeral source's mark. */
  public static final Duration MAX_DELIVERY_TIMEOUT =
      Duration.ofMillis(Sources.EPHEMERAL_RETENTION_MILLIS / 2);

  public static final ProducerOptions DEFAULT =
      new ProducerOptions(Duration.ofSeconds(60), 128 << 20, Duration.ofMillis(20), false);

  public ProducerOptions {
    if (deliveryTimeout.toMillis() < 1 || deliveryTimeout.compareTo(MAX_DELIVERY_TIMEOUT) > 0) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "deliveryTimeout is %d ms, but must be in 1..%d"
              .formatted(deliveryTimeout.toMillis(), MAX_DELIVERY_TIMEOUT.toMillis()));
    }
    if (bufferBytes < 1) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "bufferBytes is " + bufferBytes + ", but must be positive");
    }
  }

  public ProducerOptions withDeliveryTimeout(Duration deliveryTimeout) {
    return new ProducerOptions(deliveryTimeout, bufferBytes, maxLinger, retriesQuotaRefusals);
  }

  public ProducerOptions withBufferBytes(long bufferBytes) {
    return new ProducerOptions(deliveryTimeout, bufferBytes, maxLinger, retriesQuotaRefusals);
  }

  public ProducerOptions withMaxLinger(Duration maxLinger) {
    return new ProducerOptions(deliveryTimeout, bufferBytes, maxLinger, retriesQuotaRefusals);
  }

  public ProducerOptions withQuotaRetries(boolean retriesQuotaRefusals) {
    return new ProducerOptions(deliveryTimeout, bufferBytes, maxLinger, retriesQuotaRefusals);
  }
}
