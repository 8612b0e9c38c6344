package dev.pawl.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.frames.NodeTrustManager;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostNamesTest {
  @TempDir Path directory;

  @Test
  void parsesWhatKubernetesAndDockerProduce() {
    assertThat(
            Credentials.parseAddresses(
                " app_pawl_1:7400, pawl-0.pawl.svc.cluster.local.:7400\ntcp://10.0.0.7:7400 pawl.3f2a:1,[::1]:7400,"))
        .map(Address::toString)
        .containsExactly(
            "app_pawl_1:7400",
            "pawl-0.pawl.svc.cluster.local.:7400",
            "10.0.0.7:7400",
            "pawl.3f2a:1",
            "[::1]:7400");
    for (String invalid :
        List.of(",", "pawl", "a..b:1", "::1:7400", "user@pawl:1", "pawl:0", "http://pawl:1")) {
      assertThatThrownBy(() -> Credentials.parseAddresses(invalid))
          .as(invalid)
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void aNameWithAnUnderscoreMatchesOnlyItsOwnCertificateFromTheAuthority() throws Exception {
    Certificates.KeyFiles authority = writeAuthority("trusted");
    NodeTrustManager trust = NodeTrustManager.read(authority.certificate());
    SSLEngine engine = SSLContext.getDefault().createSSLEngine("APP_pawl_1.", 7400);

    trust.checkServerTrusted(writeChain(authority, "app_pawl_1."), "UNKNOWN", engine);

    for (X509Certificate[] chain :
        List.of(
            writeChain(authority, "app_pawl_2"),
            writeChain(writeAuthority("other"), "app_pawl_1"))) {
      assertThatThrownBy(() -> trust.checkServerTrusted(chain, "UNKNOWN", engine))
          .isInstanceOf(CertificateException.class);
    }
  }

  @Test
  void aCertificateHasAProblemOutsideItsValidity() throws Exception {
    Certificates.KeyFiles authority = writeAuthority("trusted");
    CertificateValidity validity =
        CertificateValidity.read(
            new TlsFiles(authority.certificate(), authority.privateKey(), authority.certificate()));

    assertThat(validity.findProblem(Instant.now())).isNull();
    assertThat(validity.findProblem(Instant.now().plus(Duration.ofDays(3651)))).contains("expired");
    assertThat(validity.findProblem(Instant.now().minus(Duration.ofDays(2))))
        .contains("not valid before");
  }

  private Certificates.KeyFiles writeAuthority(String name) throws IOException {
    var files =
        new Certificates.KeyFiles(
            directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    Certificates.writeAuthority(name, files);
    return files;
  }

  private X509Certificate[] writeChain(Certificates.KeyFiles authority, String host)
      throws Exception {
    var files =
        new Certificates.KeyFiles(directory.resolve("node.pem"), directory.resolve("node.key"));
    Certificates.writeNodeCertificate(authority, 1, host, files);
    return NodeTrustManager.readCertificates(files.certificate()).toArray(X509Certificate[]::new);
  }
}
