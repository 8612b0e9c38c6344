package dev.pawl.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The HTTP API of a cluster's nodes. Thread-safe. */
final class HttpApi implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  /** {@code path} follows {@code /v1/}. */
  record Request(String method, String path, byte[] body) {
    Request(String method, String path) {
      this(method, path, new byte[0]);
    }
  }

  final List<URI> urls;
  final HttpClient client;

  HttpApi(List<URI> urls, @Nullable Path caCertificate)
      throws IOException, GeneralSecurityException {
    this.urls = urls;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (caCertificate != null) {
      builder.sslContext(createTlsContext(caCertificate));
    }
    client = builder.build();
  }

  URI drawUrl() {
    return urls.get(Workload.drawBelow(urls.size()));
  }

  /** Returns the decoded body of a success or {@code NO_ANSWER}, and throws a problem's code. */
  Object sendRequest(
      URI url,
      String token,
      Duration timeout,
      Request request,
      Function<JsonNode, Object> decoder) {
    try {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(url.resolve("/v1/" + request.path()))
                  .header("Authorization", "Bearer " + token)
                  .method(request.method(), BodyPublishers.ofByteArray(request.body()))
                  .timeout(timeout)
                  .build(),
              BodyHandlers.ofString());
      JsonNode body = JSON.readTree(response.body());
      if (response.statusCode() >= 300) {
        throw new PawlException(
            ErrorCode.valueOf(body.path("code").asText()), url + ": " + body.path("detail"));
      }
      return decoder.apply(body);
    } catch (ConnectException | HttpConnectTimeoutException e) {
      throw new PawlException(ErrorCode.UNAVAILABLE, url + ": " + e);
    } catch (IOException | InterruptedException _) {
      return Answer.Status.NO_ANSWER;
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private static SSLContext createTlsContext(Path caCertificate)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream pem = Files.newInputStream(caCertificate)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
