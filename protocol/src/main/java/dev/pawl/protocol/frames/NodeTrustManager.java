package dev.pawl.protocol.frames;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Checks a node's certificate, for clients and peers. It differs from the JDK's check only for a
 * host name with an underscore, which Docker Compose produces and the JDK refuses to match.
 */
public final class NodeTrustManager extends X509ExtendedTrustManager {
  private static final Integer DNS_NAME_TYPE = 2;

  private final X509ExtendedTrustManager standard;

  private NodeTrustManager(X509ExtendedTrustManager standard) {
    this.standard = standard;
  }

  /** Trusts the certificates in a PEM file. */
  public static NodeTrustManager read(Path caCertificate)
      throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    for (X509Certificate certificate : readCertificates(caCertificate)) {
      trusted.setCertificateEntry("ca-" + trusted.size(), certificate);
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(trusted);
    return new NodeTrustManager((X509ExtendedTrustManager) factory.getTrustManagers()[0]);
  }

  /** Returns a client's context that trusts the certificates in a PEM file. */
  public static SSLContext createContext(Path caCertificate)
      throws IOException, GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {read(caCertificate)}, null);
    return context;
  }

  /** Returns the certificates in a PEM file, or throws if it has none. */
  public static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (!certificates.isEmpty()) {
        return certificates;
      }
    } catch (CertificateException e) {
      throw new CertificateException(file + " is not a PEM file in UTF-8: " + e.getMessage(), e);
    }
    throw new CertificateException(file + " contains no certificate");
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    String host = engine.getPeerHost().replaceFirst("\\.$", "");
    if (!host.contains("_")) {
      standard.checkServerTrusted(chain, authType, engine);
      return;
    }
    standard.checkServerTrusted(chain, authType);
    Collection<List<?>> names = chain[0].getSubjectAlternativeNames();
    if (names == null
        || names.stream()
            .noneMatch(
                name ->
                    name.get(0).equals(DNS_NAME_TYPE)
                        && host.equalsIgnoreCase((String) name.get(1)))) {
      throw new CertificateException("no subject alternative name equals " + host);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    standard.checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    standard.checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    standard.checkClientTrusted(chain, authType, engine);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    standard.checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    standard.checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return standard.getAcceptedIssuers();
  }
}
