package dev.pawl.client.internal.producer;

import java.time.Duration;

/** What the sender reads of {@code SenderOptions}. */
public interface SenderOptions {
  Duration deliveryTimeout();

  long bufferBytes();

  Duration maxLinger();

  boolean retriesQuotaRefusals();
}
