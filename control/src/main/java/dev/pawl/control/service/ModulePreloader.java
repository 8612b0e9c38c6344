package dev.pawl.control.service;

import dev.pawl.control.blob.StreamHosts;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.protocol.NodeRequest.PreloadModule;
import dev.pawl.protocol.StreamDefinition;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Has the nodes initialize a module's next configuration while the present one still runs. It
 * affects only latency: a node that misses it initializes after the change, while messages wait.
 */
final class ModulePreloader {
  private static final long MAX_PENDING_BYTES = 64 << 20;
  private static final long MIN_TIMEOUT_MILLIS = 500;
  private static final long MAX_TIMEOUT_MILLIS = 5_000;

  private final CatalogWriter writer;
  private final PeerMessenger peers;
  private long pendingBytes;

  ModulePreloader(CatalogWriter writer, PeerMessenger peers) {
    this.writer = writer;
    this.peers = peers;
  }

  /**
   * Runs {@code onDone} when the stream's hosts have answered, or have had twice {@code loadNanos}.
   */
  void preload(StreamDefinition stream, PreloadModule request, long loadNanos, Runnable onDone) {
    List<Integer> nodeIds = StreamHosts.listHostIds(writer.getCatalog(), stream);
    long sizeBytes = (long) nodeIds.size() * request.config().length;
    if (pendingBytes + sizeBytes > MAX_PENDING_BYTES) {
      onDone.run();
      return;
    }
    pendingBytes += sizeBytes;
    long timeoutMillis = MIN_TIMEOUT_MILLIS + 2 * TimeUnit.NANOSECONDS.toMillis(loadNanos);
    peers.callAll(
        nodeIds,
        request,
        Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS),
        _ -> {
          pendingBytes -= sizeBytes;
          onDone.run();
        });
  }
}
