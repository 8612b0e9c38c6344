package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** What keep-alive HTTPS connections hold of the pool for request heads. */
@Tag("slow")
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HeadMemoryTest {
  private static LocalCluster cluster;
  private static SSLContext tls;
  private static URI url;
  private static String operatorToken;

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(1).withTls());
    url = URI.create(cluster.getConfig(1).findHttpUrl().orElseThrow());
    operatorToken = cluster.getClientOptions().token();
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(cluster.getConfig(1).tls().caCertificate())) {
      authorities.setCertificateEntry(
          "cluster", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  @Order(1)
  void largeBodyIsNotCharged() throws Exception {
    String body = " ".repeat(200_000) + "[]";

    assertThat(post(operatorToken, "Content-Length: " + body.length(), body)).contains(" 200 ");

    assertThat(readChargedBytes()).isZero();
  }

  @Test
  @Order(2)
  void smallChunksAreNotCharged() throws Exception {
    String body = "1\r\n \r\n".repeat(50_000) + "2\r\n[]\r\n0\r\n\r\n";

    assertThat(post(operatorToken, "Transfer-Encoding: chunked", body)).contains(" 200 ");

    assertThat(readChargedBytes()).isZero();
  }

  /** These heads need more than the pool has, and each belongs to another tenant. */
  @Test
  @Order(3)
  void largeHeadDisplacesOtherTenantsIdleConnections() throws Exception {
    String headers = "X-Padding: " + "x".repeat(60_000) + "\r\nContent-Length: 2";
    for (int index = 0; index < 60; index++) {
      String tenantPath = "/v1/tenants/tenant-" + index;
      call("PUT", tenantPath);
      String token =
          HttpTestBase.JSON
              .readTree(call("POST", tenantPath + "/tokens?role=send"))
              .get("secret")
              .asText();

      assertThat(post(token, headers, "[]")).contains(" 200 ");
    }

    assertThat(readChargedBytes()).isPositive();
  }

  /** Returns the response's status line, and leaves the connection open. */
  private String post(String token, String headers, String body) throws IOException {
    Socket socket = tls.getSocketFactory().createSocket(url.getHost(), url.getPort());
    sockets.add(socket);
    String head = "POST /v1/stream-ids HTTP/1.1\r\nAuthorization: Bearer " + token + "\r\n";
    socket.getOutputStream().write((head + headers + "\r\n\r\n" + body).getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }

  private static double readChargedBytes() throws Exception {
    String sample =
        call("GET", "/metrics")
            .lines()
            .filter(line -> line.contains("_used") && line.contains("\"http_head_bytes\""))
            .findFirst()
            .orElseThrow();
    return Double.parseDouble(sample.substring(sample.lastIndexOf(' ')));
  }

  private static String call(String method, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve(path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + operatorToken)
            .build();
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
      return client.send(request, BodyHandlers.ofString()).body();
    }
  }
}
