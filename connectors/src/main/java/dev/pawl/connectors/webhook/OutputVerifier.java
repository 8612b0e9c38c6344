package dev.pawl.connectors.webhook;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Reads a single output again, since its key may have been erased. Thread-safe. */
final class OutputVerifier {
  /** Each read returns a whole page, for which no tenant is charged. */
  private static final int MAX_CONCURRENT_READS = 16;

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  private final PawlClient client;
  private final Semaphore reads = new Semaphore(MAX_CONCURRENT_READS, /* fair= */ true);

  OutputVerifier(PawlClient client) {
    this.client = client;
  }

  /** Returns false if the partition no longer has {@code output}, or does not answer soon. */
  boolean isRetained(int streamId, Output output) throws InterruptedException {
    ReadOutputs request = new ReadOutputs(streamId, null, output.sequence() - 1, 0);
    reads.acquire();
    try {
      return PawlClient.await(
              client.call(output.partition(), request, client.extendTimeout(READ_TIMEOUT)))
          .outputs()
          .stream()
          .anyMatch(retained -> retained.sequence() == output.sequence());
    } catch (PawlException _) {
      return false; // The subscription's next consumer reports the error, if it lasts.
    } finally {
      reads.release();
    }
  }
}
