package dev.pawl.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.pawl.bench.run.ResultFormat;
import dev.pawl.bench.run.Tenants;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.NodeTrustManager;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.config.TlsFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A client of one node's HTTP API. Each concurrent request has a connection. Thread-safe. */
final class HttpNodeClient implements AutoCloseable {
  /** The fields of an output's event that the checker needs. */
  record Event(String id, String module, String key, byte[] payloadBase64) {}

  /** The body of a response with server-sent events. */
  record EventStream(InputStream body) {
    /** Passes each event with its id, until the stream ends or the thread is interrupted. */
    void readAll(BiConsumer<String, Event> action) throws IOException {
      try (var reader = new BufferedReader(new InputStreamReader(body, UTF_8))) {
        String eventId = "";
        for (String line; (line = reader.readLine()) != null; ) {
          if (line.equals("event: problem")) {
            throw createFailure(requireNonNull(reader.readLine()).substring(DATA_PREFIX.length()));
          } else if (line.startsWith(ID_PREFIX)) {
            eventId = line.substring(ID_PREFIX.length());
          } else if (line.startsWith(DATA_PREFIX)) {
            action.accept(eventId, EVENT_READER.readValue(line.substring(DATA_PREFIX.length())));
          }
        }
      }
    }
  }

  private static final String ID_PREFIX = "id: ";
  private static final long MAX_ABANDON_DELAY_MILLIS = 20;

  private static final String DATA_PREFIX = "data: ";
  private static final ObjectReader EVENT_READER =
      ResultFormat.JSON
          .readerFor(Event.class)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** A path, and the token for it. */
  record Endpoint(String path, String token) {
    static Endpoint ofStream(String tenant, String token) {
      return new Endpoint("/v1/tenants/" + tenant + "/streams/" + Tenants.STREAM, token);
    }
  }

  private final HttpClient client;
  private final String nodeUrl;

  HttpNodeClient(NodeConfig node) throws IOException {
    nodeUrl = node.findHttpUrl().orElseThrow();
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run);
    TlsFiles tls = node.tls();
    if (tls != null) {
      try {
        builder.sslContext(NodeTrustManager.createContext(tls.caCertificate()));
      } catch (GeneralSecurityException e) {
        throw new IOException("cannot load CA certificate " + tls.caCertificate(), e);
      }
    }
    client = builder.build();
  }

  static HttpNodeClient chooseAny(List<HttpNodeClient> clients) {
    return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
  }

  /** Sends a body of messages, and throws unless all were acknowledged. */
  void sendMessages(Endpoint endpoint, byte[] body, @Nullable String idempotencyKey)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        createRequest(endpoint, "/messages").POST(BodyPublishers.ofByteArray(body));
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    sendRequest(request);
  }

  byte[] readState(Endpoint endpoint, String module, String key)
      throws IOException, InterruptedException {
    String body = sendRequest(createRequest(endpoint, "/modules/" + module + "/instances/" + key));
    return ResultFormat.JSON.readTree(body).path("state_base64").binaryValue();
  }

  private String sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<String> response = client.send(request.build(), BodyHandlers.ofString());
    if (response.statusCode() / 100 != 2) {
      throw createFailure(response.body());
    }
    return response.body();
  }

  /** Starts a send, and closes its connection at a random moment, as a killed process would. */
  void abandonSend(Endpoint endpoint, byte[] body) throws InterruptedException {
    var response =
        client.sendAsync(
            createRequest(endpoint, "/messages").POST(BodyPublishers.ofByteArray(body)).build(),
            BodyHandlers.discarding());
    Thread.sleep(ThreadLocalRandom.current().nextLong(MAX_ABANDON_DELAY_MILLIS));
    response.cancel(true);
  }

  EventStream openOutputs(HttpWorker.Scope scope, boolean follows)
      throws IOException, InterruptedException {
    String path =
        "/outputs?subscription=%s&shard=%s&follow=%s"
            .formatted(scope.subscription(), scope.shard(), follows);
    HttpResponse<InputStream> response =
        client.send(createRequest(scope.endpoint(), path).build(), BodyHandlers.ofInputStream());
    if (response.statusCode() != 200) {
      throw createFailure(new String(response.body().readAllBytes(), UTF_8));
    }
    return new EventStream(response.body());
  }

  void commitCursor(HttpWorker.Scope scope, String eventId)
      throws IOException, InterruptedException {
    sendRequest(
        createRequest(scope.endpoint(), "/subscriptions/" + scope.subscription() + "/cursor")
            .PUT(BodyPublishers.ofString(eventId)));
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpRequest.Builder createRequest(Endpoint endpoint, String path) {
    return HttpRequest.newBuilder(URI.create(nodeUrl + endpoint.path() + path))
        .header("Authorization", "Bearer " + endpoint.token());
  }

  private static PawlException createFailure(String problemJson) throws IOException {
    JsonNode problem = ResultFormat.JSON.readTree(problemJson);
    return new PawlException(
        ErrorCode.valueOf(problem.path(problem.has("cause_code") ? "cause_code" : "code").asText()),
        problem.path("detail").asText());
  }
}
