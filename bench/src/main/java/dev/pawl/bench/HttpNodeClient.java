package dev.pawl.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client of one node's HTTP API. Each concurrent request has a connection. Thread-safe. */
final class HttpNodeClient implements AutoCloseable {
  /** The fields of an output's event that the checker needs. */
  record Event(String module, String key, byte[] payloadBase64) {}

  private static final String DATA_PREFIX = "data: ";
  private static final ObjectReader EVENT_READER =
      ResultFormat.JSON
          .readerFor(Event.class)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run).build();

  /** A path, and the token for it. */
  record Endpoint(String path, String token) {
    static Endpoint ofStream(String tenant, String token) {
      return new Endpoint("/v1/tenants/" + tenant + "/streams/" + Tenants.STREAM, token);
    }
  }

  private final String nodeUrl;

  HttpNodeClient(String nodeUrl) {
    this.nodeUrl = nodeUrl;
  }

  /** Sends a body of messages, and throws unless all were acknowledged. */
  void sendMessages(Endpoint endpoint, byte[] body, @Nullable String idempotencyKey)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        createRequest(endpoint, "/messages").POST(BodyPublishers.ofByteArray(body));
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    HttpResponse<String> response = client.send(request.build(), BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw createFailure(response.body());
    }
  }

  /** Reads all retained outputs as server-sent events. */
  void readOutputs(Endpoint endpoint, Consumer<Event> action)
      throws IOException, InterruptedException {
    HttpResponse<InputStream> response =
        client.send(
            createRequest(endpoint, "/outputs?follow=false").build(), BodyHandlers.ofInputStream());
    try (var reader = new BufferedReader(new InputStreamReader(response.body(), UTF_8))) {
      if (response.statusCode() != 200) {
        throw createFailure(requireNonNull(reader.readLine()));
      }
      for (String line; (line = reader.readLine()) != null; ) {
        if (line.equals("event: problem")) {
          throw createFailure(requireNonNull(reader.readLine()).substring(DATA_PREFIX.length()));
        } else if (line.startsWith(DATA_PREFIX)) {
          action.accept(EVENT_READER.readValue(line.substring(DATA_PREFIX.length())));
        }
      }
    }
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
        ErrorCode.valueOf(problem.path("code").asText()), problem.path("detail").asText());
  }
}
