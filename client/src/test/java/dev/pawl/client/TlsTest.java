package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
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

  @Test
  void transfersMoreThanTheSocketBuffersHoldInBothDirections() throws Exception {
    List<byte[]> payloads = new ArrayList<>();
    try (FakeCluster cluster = startCluster("trusted", "ip:127.0.0.1");
        PawlClient client = connect(cluster, "trusted")) {
      try (Producer producer = client.createProducer()) {
        EphemeralSource source = producer.createSource(1);
        Random random = new Random(1);
        for (int index = 0; index < 40; index++) {
          payloads.add(new byte[random.nextInt(1 << 20)]);
          random.nextBytes(payloads.get(index));
          source.send(Message.of("key", payloads.get(index)), (tag, status, failure) -> {}, 0);
        }
      }
      List<Output> outputs = new ArrayList<>();
      try (OutputConsumer consumer =
          client.createConsumer(ConsumerOptions.of(1).withStopAtEnd(true))) {
        while (!consumer.isAtEnd()) {
          outputs.addAll(consumer.poll(Duration.ofSeconds(1)));
        }
      }

      assertThat(outputs.stream().map(output -> Arrays.hashCode(output.payload())))
          .containsExactlyElementsOf(payloads.stream().map(Arrays::hashCode).toList());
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
