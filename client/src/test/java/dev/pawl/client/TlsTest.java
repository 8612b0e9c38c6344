package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TlsTest {
  private static final String PASSWORD = "password";

  @TempDir Path directory;

  @Test
  void verifiesTheCertificateAndItsHostName() throws Exception {
    try (FakeCluster trusted = startCluster("trusted", "ip:127.0.0.1");
        FakeCluster misnamed = startCluster("misnamed", "dns:pawl.invalid")) {
      try (PawlClient client = connect(trusted, "trusted")) {
        assertThat(
                client
                    .createProducer()
                    .createSource(1)
                    .send("key", new byte[100_000])
                    .join()
                    .status())
            .isEqualTo(SendStatus.APPLIED);
      }
      FakeClusterTestBase.assertFails(
          () -> connect(trusted, "misnamed"), ErrorCode.UNAUTHENTICATED);
      FakeClusterTestBase.assertFails(
          () -> connect(misnamed, "misnamed"), ErrorCode.UNAUTHENTICATED);
      FakeClusterTestBase.assertFails(
          () -> connect(trusted, "missing"), ErrorCode.INVALID_ARGUMENT);
    }
  }

  private PawlClient connect(FakeCluster cluster, String certificateName) {
    return PawlClient.connect(
        cluster.getOptions().withCaCertificate(directory.resolve(certificateName + ".crt")));
  }

  private FakeCluster startCluster(String name, String subjectAlternativeName) throws Exception {
    Path store = directory.resolve(name + ".p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-alias",
                name,
                "-dname",
                "CN=" + name,
                "-ext",
                "san=" + subjectAlternativeName,
                "-keystore",
                store.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(process.waitFor()).isZero();
    KeyStore keys = KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray());
    Files.write(directory.resolve(name + ".crt"), keys.getCertificate(name).getEncoded());
    KeyManagerFactory keyManagers =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keys, PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), null, null);
    return new FakeCluster(0, context.getServerSocketFactory());
  }
}
