package dev.pawl.audit;

import static dev.pawl.audit.HttpApi.JSON;
import static dev.pawl.audit.Workload.STREAM;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.pawl.audit.history.Channel;
import dev.pawl.audit.history.GuestModule;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.InstanceHistory.Read;
import dev.pawl.audit.history.Interval;
import dev.pawl.audit.history.SentMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends, reads and consumes through the HTTP API of random nodes. Any thread may call it. */
final class HttpRecorder implements AutoCloseable {
  private static final int BATCH_SIZE = 100;
  private static final int RETRY_DELAY_MILLIS = 100;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  /** {@code status} is 0 if there was no answer. */
  private record Response(int status, JsonNode body) {}

  private final Workload workload;
  private final History history;
  private final String token;
  private final HttpApi api;
  private volatile boolean isClosed;

  HttpRecorder(Workload workload, HttpApi api, String token) {
    this.workload = workload;
    this.api = api;
    this.token = token;
    history = workload.history;
  }

  /** Repeats each batch until it succeeds. Later it repeats some again, or reuses their keys. */
  void sendBatches(double messagesPerSecond) {
    int sourceId = history.createSourceId();
    Pacer pacer = new Pacer(messagesPerSecond);
    Deque<List<SentMessage>> recentBatches = new ArrayDeque<>();
    while (workload.isWriting) {
      pacer.waitForTurn(BATCH_SIZE);
      List<SentMessage> batch = createBatch(sourceId);
      while (postBatch(batch, batch).status() != 200) {
        history.incrementCounter("http.retry");
        Workload.sleepMillis(RETRY_DELAY_MILLIS);
      }
      long acknowledgedAtNanos = History.getTimeNanos();
      batch.forEach(message -> message.confirm(acknowledgedAtNanos));
      history.incrementCounter("http.batch");
      recentBatches.add(batch);
      if (recentBatches.size() > 20) {
        reuseIdempotencyKey(sourceId, recentBatches.remove());
      }
    }
  }

  void readInstance() {
    InstanceHistory instance = workload.drawInstance(GuestModule.CHANGING);
    String path = "modules/CHANGING/instances/" + History.formatKey(instance.keyIndex);
    long startNanos = History.getTimeNanos();
    Response answer = call("http_read", createRequest(path), 404);
    Interval interval = Interval.since(startNanos);
    JsonNode body = answer.body();
    if (answer.status() == 404) {
      instance.reads.add(Read.ofAbsent(interval));
    } else if (answer.status() == 200) {
      instance.reads.add(
          new Read(
              interval,
              Base64.getDecoder().decode(body.path("state_base64").asText()),
              body.findValues("deadline_millis").stream().map(JsonNode::asLong).toList(),
              body.path("generation").asLong()));
    } else {
      return;
    }
    history.incrementCounter("read.http");
  }

  /** Drops its event stream every few seconds, and resumes on any node with the last event's id. */
  void consumeOutputs() {
    String eventId = null;
    while (!isClosed) {
      HttpRequest.Builder request = createRequest("outputs?subscription=" + Channel.HTTP);
      if (eventId != null) {
        request.header("Last-Event-ID", eventId);
      }
      eventId = readEventStream(request.build(), eventId);
      if (eventId != null) {
        String path = "subscriptions/" + Channel.HTTP + "/cursor";
        call("http_commit", createRequest(path).PUT(BodyPublishers.ofString(eventId)), 200);
      }
      Workload.sleepMillis(RETRY_DELAY_MILLIS);
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void reuseIdempotencyKey(int sourceId, List<SentMessage> original) {
    int choice = Workload.drawBelow(10);
    if (choice == 0 && postBatch(original, original).status() == 200) {
      history.incrementCounter("http.repeat");
    } else if (choice == 1) {
      List<SentMessage> other = createBatch(sourceId);
      other.forEach(SentMessage::reject);
      history.incrementCounter("http.other_batch." + postBatch(original, other).status());
    }
  }

  private List<SentMessage> createBatch(int sourceId) {
    return Stream.generate(() -> workload.createMessage(sourceId)).limit(BATCH_SIZE).toList();
  }

  /** Sends {@code batch} under the idempotency key of {@code original}. */
  private Response postBatch(List<SentMessage> original, List<SentMessage> batch) {
    ArrayNode body = JSON.createArrayNode();
    for (SentMessage message : batch) {
      body.addObject().put("key", message.getKey()).put("payload_base64", message.encodePayload());
    }
    HttpRequest.Builder request =
        createRequest("messages")
            .header("Idempotency-Key", "batch-" + original.getFirst().id)
            .POST(BodyPublishers.ofString(body.toString()));
    return call("http_send", request, original.equals(batch) ? 200 : 422);
  }

  /** Returns the id of the last complete event, or {@code lastEventId} if there was none. */
  private @Nullable String readEventStream(HttpRequest request, @Nullable String lastEventId) {
    try {
      HttpResponse<Stream<String>> response = api.client.send(request, BodyHandlers.ofLines());
      try (Stream<String> lines = response.body()) {
        long delayNanos = Workload.drawRestartTimeNanos() - History.getTimeNanos();
        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS).execute(lines::close);
        if (response.statusCode() != 200) {
          recordProblem("http_stream", JSON.readTree(lines.collect(Collectors.joining())));
          return lastEventId;
        }
        history.incrementCounter("http.stream");
        Map<String, String> fields = new HashMap<>();
        for (Iterator<String> iterator = lines.iterator(); iterator.hasNext(); ) {
          String[] field = iterator.next().split(": ", 2);
          if (field.length == 2) {
            fields.put(field[0], field[1]);
          } else if (field[0].isEmpty()) {
            recordEvent(fields);
            lastEventId = fields.getOrDefault("id", lastEventId);
            fields.clear();
          }
        }
      }
    } catch (IOException | UncheckedIOException | InterruptedException _) {
      history.incrementCounter("http.stream_ended");
    }
    return lastEventId;
  }

  private void recordEvent(Map<String, String> fields) throws IOException {
    JsonNode data = JSON.readTree(fields.getOrDefault("data", ""));
    if (fields.containsKey("event")) {
      recordProblem("http_stream", data);
    } else if (fields.containsKey("data")) {
      history.addDelivery(
          Channel.HTTP,
          history.getInstance(data.path("module").asText(), data.path("key").asText()),
          data.path("id").asText(),
          data.path("payload_base64").binaryValue());
    }
  }

  /** Records an error unless the answer is a success or has {@code expectedStatus}. */
  private Response call(String operation, HttpRequest.Builder request, int expectedStatus) {
    try {
      HttpResponse<String> response = api.client.send(request.build(), BodyHandlers.ofString());
      Response answer = new Response(response.statusCode(), JSON.readTree(response.body()));
      if (answer.status() >= 300 && answer.status() != expectedStatus) {
        recordProblem(operation, answer.body());
      }
      return answer;
    } catch (IOException | InterruptedException _) {
      history.incrementCounter("error." + operation + ".no_answer");
      return new Response(0, JSON.missingNode());
    }
  }

  private void recordProblem(String operation, JsonNode problem) {
    String code = problem.path("cause_code").asText(problem.path("code").asText());
    workload.recordError(operation, code, problem.path("detail").asText());
  }

  private HttpRequest.Builder createRequest(String path) {
    URI url = api.drawUrl();
    return HttpRequest.newBuilder(
            url.resolve("/v1/tenants/" + workload.tenant + "/streams/" + STREAM + "/" + path))
        .header("Authorization", "Bearer " + token)
        .timeout(REQUEST_TIMEOUT);
  }
}
