package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.NodeTrustManager;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Resolves addresses, and secures sockets with TLS if there is a CA certificate. Thread-safe. */
public final class Dialer {
  private static final int MAX_PORT = 65_535;

  private final @Nullable SSLContext tlsContext;

  Dialer(@Nullable Path caCertificate) {
    tlsContext = caCertificate == null ? null : createTlsContext(caCertificate);
  }

  /** Parses {@code host:port} without resolving the host. */
  public static InetSocketAddress parseAddress(String address) {
    int separator = address.lastIndexOf(':');
    String port = address.substring(separator + 1);
    if (separator < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > MAX_PORT) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "address '" + address + "' must have the form host:port");
    }
    String host = address.substring(0, separator).replaceAll("^\\[|]$", "");
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
  }

  /**
   * Parses {@code host:port}, and blocks to resolve the host. A name may have several addresses,
   * such as that of a headless service, and each failure moves on to the next.
   */
  static InetSocketAddress resolveAddress(String address, int failureCount) throws IOException {
    InetSocketAddress target = parseAddress(address);
    InetAddress[] candidates = InetAddress.getAllByName(target.getHostString());
    return new InetSocketAddress(candidates[failureCount % candidates.length], target.getPort());
  }

  /** Returns the transport of a socket to {@code address}, whose host a certificate must name. */
  Transport createTransport(SocketChannel socket, String address) {
    if (tlsContext == null) {
      return new Transport.Plain(socket);
    }
    InetSocketAddress target = parseAddress(address);
    SSLEngine engine = tlsContext.createSSLEngine(target.getHostString(), target.getPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new TlsTransport(socket, engine);
  }

  private static SSLContext createTlsContext(Path caCertificate) {
    try {
      return NodeTrustManager.createContext(caCertificate);
    } catch (IOException | GeneralSecurityException e) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "cannot load CA certificate " + caCertificate + ": " + e);
    }
  }
}
