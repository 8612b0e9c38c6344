package dev.pawl.server.config;

import java.io.IOException;
import java.nio.file.Path;

/** A node's PEM files: its certificate, its PKCS #8 key, and the authority of its peers. */
public record TlsFiles(Path certificate, Path privateKey, Path caCertificate) {
  /** Throws unless the key is the certificate's. Otherwise every handshake would fail. */
  public void requireMatchingKey() throws IOException {
    Certificates.requireMatchingKey(new Certificates.KeyFiles(certificate, privateKey));
  }
}
