package dev.pawl.server.config;

import java.security.Security;

/** The JDK remembers a name's address for 30 s, and a missing name for 10 s. */
public final class DnsCache {
  private DnsCache() {}

  /** Lets a node that returns with a new address be found at once. It must precede any lookup. */
  public static void shortenRetention() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }
}
