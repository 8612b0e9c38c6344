package dev.pawl.server.config;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's limit on open files, so that sockets always leave the storage a quarter of
 * it. A file that cannot be opened would end the node.
 */
public record OpenFiles(long limit) {
  /** From this limit on, the default heaps bound connections first. */
  public static final long RECOMMENDED_LIMIT = 65_536;

  public static OpenFiles readLimit() {
    return new OpenFiles(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE);
  }

  /** Applies to each of a node's two ports. */
  public long getMaxSocketsPerPort() {
    return limit / 8 * 3;
  }

  /** Applies to authenticated clients, and again to handshakes. Peers get the rest of the port. */
  public long getMaxClientCount() {
    return limit / 8;
  }

  /** Idle connections get the rest of the port. */
  public long getMaxHttpRequestCount() {
    return limit / 4;
  }
}
