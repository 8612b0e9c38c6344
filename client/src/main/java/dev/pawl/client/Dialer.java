package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Opens sockets to nodes, and secures them with TLS if there is a CA certificate. Thread-safe. */
final class Dialer {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 5000;
  private static final int MAX_PORT = 65_535;

  private final @Nullable SSLSocketFactory tlsFactory;

  Dialer(@Nullable Path caCertificate) {
    tlsFactory = caCertificate == null ? null : createTlsFactory(caCertificate);
  }

  /** Parses {@code host:port} without resolving the host. */
  static InetSocketAddress parseAddress(String address) {
    int separator = address.lastIndexOf(':');
    String port = address.substring(separator + 1);
    if (separator < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > MAX_PORT) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "address '" + address + "' must have the form host:port");
    }
    String host = address.substring(0, separator).replaceAll("^\\[|]$", "");
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
  }

  /** Connects {@code socket}, and returns it or the TLS socket on top of it. */
  Socket connect(Socket socket, String address) throws IOException {
    InetSocketAddress target = parseAddress(address);
    socket.connect(
        new InetSocketAddress(InetAddress.getByName(target.getHostString()), target.getPort()),
        CONNECT_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
    if (tlsFactory == null) {
      return socket;
    }
    SSLSocket tlsSocket =
        (SSLSocket) tlsFactory.createSocket(socket, target.getHostString(), target.getPort(), true);
    SSLParameters parameters = tlsSocket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    tlsSocket.setSSLParameters(parameters);
    tlsSocket.startHandshake();
    return tlsSocket;
  }

  private static SSLSocketFactory createTlsFactory(Path caCertificate) {
    try (InputStream input = Files.newInputStream(caCertificate)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trusted.setCertificateEntry("ca-" + trusted.size(), certificate);
      }
      if (trusted.size() == 0) {
        throw new CertificateException("the file contains no certificate");
      }
      TrustManagerFactory trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "cannot load CA certificate " + caCertificate + ": " + e);
    }
  }
}
