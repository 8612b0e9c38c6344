package dev.pawl.connectors.webhook;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Looks names up on platform threads. A lookup is a native call, so on virtual threads a few slow
 * name servers would block every carrier thread.
 */
final class SystemResolver implements AddressGuard.Resolver {
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("resolver-", 0).daemon().factory());

  @Override
  public InetAddress[] resolveHost(String host) throws UnknownHostException {
    try {
      return executor.submit(() -> InetAddress.getAllByName(host)).get();
    } catch (ExecutionException e) {
      throw new UnknownHostException("cannot resolve host " + host + ": " + e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new UnknownHostException("the lookup of host " + host + " was interrupted");
    }
  }
}
