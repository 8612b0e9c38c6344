package dev.pawl.server;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.CatalogRequest.IssuedToken;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.NodeTrustManager;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.Credentials;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.config.TlsFiles;
import dev.pawl.server.local.ClusterOperator;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Ports;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the manual's steps for replacing every secret of a running cluster. */
@Timeout(400)
@Tag("slow")
class RotationTest {
  private static final String MODULE =
      "(module (memory (export \"memory\") 1) (func (export \"on_message\")))";

  @TempDir Path directory;

  @Test
  void replacesTheSecretsAndTheAuthorityWithNoClientError() throws Exception {
    NodeConfig old = generateConfig("old");
    NodeConfig next = generateConfig("new");
    Path bothAuthorities =
        Files.writeString(
            directory.resolve("both.pem"),
            Files.readString(old.tls().caCertificate())
                + Files.readString(next.tls().caCertificate()));
    LocalClusterSpec spec = LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(6);
    try (LocalCluster cluster = LocalCluster.up(directory.resolve("old"), spec)) {
      List<String> addresses = cluster.getClientOptions().addresses();
      ClientOptions oldOperator =
          ClientOptions.of(addresses, old.operatorTokens().getFirst())
              .withCaCertificate(bothAuthorities);
      ClientOptions newOperator =
          ClientOptions.of(addresses, next.operatorTokens().getFirst())
              .withCaCertificate(bothAuthorities);
      AtomicBoolean isDone = new AtomicBoolean();
      CompletableFuture<Integer> load = startLoad(oldOperator, isDone);

      restartEach(cluster, createSettings(old, next, bothAuthorities), oldOperator);
      restartEach(cluster, createSettings(next, old, bothAuthorities), oldOperator);
      restartEach(cluster, createSettings(next, null, next.tls().caCertificate()), newOperator);

      isDone.set(true);
      assertThat(load.join()).isGreaterThan(10);
      assertThatThrownBy(() -> PawlClient.connect(oldOperator)).hasMessageContaining("unknown");
      checkExpiry(newOperator);
    } finally {
      LocalCluster.open(directory.resolve("old")).killAll();
    }
  }

  @Test
  void refusesTheKeyOfAnotherCertificate() throws IOException {
    TlsFiles own = generateConfig("own").tls();
    TlsFiles mixed =
        new TlsFiles(
            own.certificate(), generateConfig("other").tls().privateKey(), own.caCertificate());
    Path combined =
        Files.writeString(
            directory.resolve("combined.pem"),
            Files.readString(own.certificate()) + Files.readString(own.privateKey()));

    new TlsFiles(combined, combined, own.caCertificate()).requireMatchingKey();
    assertThatThrownBy(mixed::requireMatchingKey).hasMessageContaining("is not the key of");
  }

  @Test
  void readsPemFilesWithAByteOrderMarkAndNamesAnotherEncoding() throws IOException {
    TlsFiles files = generateConfig("own").tls();
    for (Path file : List.of(files.certificate(), files.privateKey())) {
      Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
    }
    Files.writeString(files.caCertificate(), Files.readString(files.caCertificate()), UTF_16);

    files.requireMatchingKey();
    assertThatThrownBy(() -> NodeTrustManager.read(files.caCertificate()))
        .hasMessageContaining("ca.pem is not a PEM file in UTF-8");
  }

  private static void checkExpiry(ClientOptions operator) throws InterruptedException {
    try (PawlClient client = PawlClient.connect(operator)) {
      IssuedToken issued =
          client.getAdmin().createToken("acme", Principal.Role.READ, Duration.ofSeconds(8));
      try (PawlClient reader =
          PawlClient.connect(
              ClientOptions.of(operator.addresses(), issued.secret())
                  .withCaCertificate(operator.caCertificate()))) {
        assertThatThrownBy(
                () -> {
                  while (true) {
                    reader.getAdmin().listStreams("acme");
                    Thread.sleep(100);
                  }
                })
            .hasMessageMatching(".*(expired|revoked).*");
      }
      assertThat(System.currentTimeMillis())
          .isGreaterThanOrEqualTo(issued.token().expiresAtMillis());
    }
  }

  /** Sends with a tenant's token until {@code isDone}, and returns the count of messages. */
  private static CompletableFuture<Integer> startLoad(ClientOptions operator, AtomicBoolean isDone)
      throws Exception {
    String token;
    try (PawlClient client = PawlClient.connect(operator)) {
      client.getAdmin().createTenant("acme");
      client.getAdmin().deployModule("acme", "gps", "m", WatCompiler.compile(MODULE), false);
      token = client.getAdmin().createToken("acme", Principal.Role.SEND).secret();
    }
    ClientOptions options =
        ClientOptions.of(operator.addresses(), token).withCaCertificate(operator.caCertificate());
    return CompletableFuture.supplyAsync(
        () -> {
          try (PawlClient client = PawlClient.connect(options);
              Producer producer = client.createProducer()) {
            EphemeralSource source = producer.createSource(client.findStream("acme", "gps").id());
            int count = 0;
            while (!isDone.get()) {
              assertThat(source.send("key-" + count++, new byte[1]).join().status())
                  .isEqualTo(SendStatus.APPLIED);
            }
            return count;
          }
        },
        Thread::startVirtualThread);
  }

  private static void restartEach(
      LocalCluster cluster, Map<String, String> settings, ClientOptions operator)
      throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      Path file = new ClusterDirectory(cluster.getDirectory()).getConfigFile(nodeId);
      Properties properties = new Properties();
      try (Reader reader = Files.newBufferedReader(file)) {
        properties.load(reader);
      }
      properties.keySet().removeIf(key -> key.toString().startsWith("accepted-"));
      properties.putAll(settings);
      try (Writer writer = Files.newBufferedWriter(file)) {
        properties.store(writer, null);
      }
      cluster.stop(nodeId);
      cluster.start(nodeId);
      new ClusterOperator(
              new Credentials(
                  operator.addresses().stream().map(Address::parse).toList(),
                  operator.token(),
                  operator.caCertificate()))
          .waitUntilReady(Duration.ofMinutes(2), () -> {});
    }
  }

  private static Map<String, String> createSettings(
      NodeConfig current, NodeConfig accepted, Path authorities) {
    Map<String, String> settings = new HashMap<>();
    settings.put("cluster-secret", current.clusterSecrets().getFirst());
    settings.put("operator-token", current.operatorTokens().getFirst());
    settings.put("tls-certificate", current.tls().certificate().toString());
    settings.put("tls-key", current.tls().privateKey().toString());
    settings.put("tls-ca-certificate", authorities.toString());
    if (accepted != null) {
      settings.put("accepted-cluster-secret", accepted.clusterSecrets().getFirst());
      settings.put("accepted-operator-token", accepted.operatorTokens().getFirst());
    }
    return settings;
  }

  private NodeConfig generateConfig(String name) throws IOException {
    Path root = directory.resolve(name);
    int port = Ports.findFreeRange(3);
    List<ClusterDirectory.NewNode> nodes =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                id ->
                    new ClusterDirectory.NewNode(
                        new Address("127.0.0.1", port + id - 1),
                        "",
                        root.resolve("node-" + id).toString()))
            .toList();
    return new ClusterDirectory(root)
        .addNodes(nodes, true, Map.of("core-count", "1", "memory-mib", "512"))
        .getFirst();
  }
}
