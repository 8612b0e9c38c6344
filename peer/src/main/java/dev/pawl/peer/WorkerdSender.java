package dev.pawl.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.verification.SendHistory;
import dev.pawl.bench.workload.KeySelector;
import dev.pawl.bench.workload.Keys;
import dev.pawl.bench.workload.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * Sends the messages of one process's keys, one batch at a time, which keeps each key's order.
 * {@code workerd-router.js} describes the format. One thread at a time uses it.
 */
final class WorkerdSender {
  static final int BATCH_SIZE = 200;

  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  /** An output or a state. */
  private record Answer(String key, int moduleIndex, byte[] bytes) {}

  private final Workload workload;
  private final WorkerdProcess process;
  private final HttpClient client;
  private final int[] keys;
  private final Histogram requestMicros;
  private final SendHistory history;
  private final KeySelector selector;
  private final byte[] payload;
  private final ByteArrayOutputStream batch = new ByteArrayOutputStream();

  /** The messages that are due, but do not fill a batch yet. */
  private double dueCount;

  private long sentCount;

  WorkerdSender(
      Workload workload,
      WorkerdProcess process,
      HttpClient client,
      int[] keys,
      Histogram requestMicros) {
    this.requestMicros = requestMicros;
    this.workload = workload;
    this.process = process;
    this.client = client;
    this.keys = keys;
    history = new SendHistory(keys);
    selector = workload.createKeySelector(keys);
    payload = new byte[workload.getMaxPayloadSize()];
  }

  SendHistory getHistory() {
    return history;
  }

  long getSentCount() {
    return sentCount;
  }

  /** Sends every key's first message. */
  void preload(Checker checker) throws IOException, InterruptedException {
    for (int index = 0; index < keys.length; index++) {
      addMessage(index);
      if (endsBatch(index)) {
        sendMessages(checker);
      }
    }
  }

  /** Sends this process's share of {@code totalCount} messages, in full batches. */
  void sendShare(int totalCount, Checker checker) throws IOException, InterruptedException {
    dueCount += totalCount * selector.getTrafficShare();
    for (; dueCount >= BATCH_SIZE; dueCount -= BATCH_SIZE) {
      for (int count = 0; count < BATCH_SIZE; count++) {
        addMessage(selector.selectIndex());
      }
      sendMessages(checker);
    }
  }

  /** Passes every instance's state to {@code checker}. */
  void readStates(Checker checker) throws IOException, InterruptedException {
    for (int index = 0; index < keys.length; index++) {
      addLine(keys[index], 0);
      if (endsBatch(index)) {
        for (Answer state : post("/states")) {
          int stream = workload.getStream(Keys.parseName(state.key));
          checker.addInstance(stream, state.moduleIndex, state.key, state.bytes);
        }
      }
    }
  }

  private boolean endsBatch(int index) {
    return (index + 1) % BATCH_SIZE == 0 || index + 1 == keys.length;
  }

  private void addMessage(int index) {
    int ordinal = history.takeOrdinal(index);
    addLine(
        keys[index], workload.writePayload(keys[index], ordinal, Timeline.getNowNanos(), payload));
    sentCount++;
  }

  private void addLine(int key, int payloadSize) {
    int stream = workload.getStream(key);
    String prefix = stream + "\t" + workload.getModuleCount(stream) + "\t" + Keys.formatName(key);
    batch.writeBytes(prefix.getBytes(US_ASCII));
    batch.write('\t');
    batch.write(payload, 0, payloadSize);
    batch.write('\n');
  }

  private void sendMessages(Checker checker) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<Answer> outputs = post("/messages");
    requestMicros.recordValue((System.nanoTime() - startNanos) / 1_000);
    synchronized (checker) {
      outputs.forEach(output -> checker.addOutput(output.moduleIndex, output.key, output.bytes));
    }
  }

  private List<Answer> post(String path) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(process.getUri(path))
            .timeout(REQUEST_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofByteArray(batch.toByteArray()))
            .build();
    batch.reset();
    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(
          "workerd answered %s with status %d; if it ran out of file descriptors, lower --keys or raise --processes"
              .formatted(request.uri(), response.statusCode()));
    }
    return response
        .body()
        .lines()
        .map(line -> line.split("\t"))
        .map(
            fields -> new Answer(fields[0], Integer.parseInt(fields[1]), fields[2].getBytes(UTF_8)))
        .toList();
  }
}
