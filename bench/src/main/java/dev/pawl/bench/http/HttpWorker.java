package dev.pawl.bench.http;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.client.PawlClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one event stream, and commits it. A kill drops the connection, and the worker resumes on
 * any node from the committed cursor. Like a webhook, it recognizes repeated outputs by their ids.
 */
final class HttpWorker {
  /** What a worker reads. {@code shard} has the form {@code INDEX/COUNT}. */
  record Scope(HttpNodeClient.Endpoint endpoint, String subscription, String shard) {}

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final List<HttpNodeClient> clients;
  private final Scope scope;
  private final Duration commitInterval;
  private final KillSchedule kills;
  private final Consumer<HttpNodeClient.Event> action;

  // Used by one reading thread at a time.
  private final Map<String, Long> lastSequencesByPartition = new HashMap<>();
  private long repeatCount;

  private volatile @Nullable String lastEventId;
  private CompletableFuture<Boolean> reading = CompletableFuture.completedFuture(true);
  private @Nullable Thread reader;

  HttpWorker(
      List<HttpNodeClient> clients,
      Scope scope,
      Duration commitInterval,
      KillSchedule kills,
      Consumer<HttpNodeClient.Event> action) {
    this.clients = clients;
    this.scope = scope;
    this.commitInterval = commitInterval;
    this.kills = kills;
    this.action = action;
  }

  /** Returns once the response has started. */
  void openStream() throws IOException, InterruptedException {
    HttpNodeClient.EventStream stream = chooseClient().openOutputs(scope, /* follows= */ true);
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    reading = ended;
    reader =
        Thread.startVirtualThread(
            () -> {
              try {
                stream.readAll(this::onEvent);
                ended.completeExceptionally(new IOException("the node has ended an event stream"));
              } catch (IOException | RuntimeException e) {
                ended.completeExceptionally(e);
              }
            });
  }

  /** Keeps the open stream going until {@code isSendingDone}. */
  void followStream(BooleanSupplier isSendingDone) throws IOException, InterruptedException {
    kills.start();
    long commitAtNanos =
        Timeline.getNowNanos() + ThreadLocalRandom.current().nextLong(commitInterval.toNanos());
    String committedId = null;
    while (!isSendingDone.getAsBoolean()) {
      Thread.sleep(CHECK_INTERVAL);
      String eventId = lastEventId;
      if (reading.isDone()) {
        PawlClient.await(reading);
      } else if (kills.pollKill()) {
        dropStream();
        openStream();
      } else if (Timeline.getNowNanos() >= commitAtNanos) {
        commitAtNanos += commitInterval.toNanos();
        if (eventId != null && !eventId.equals(committedId)) {
          chooseClient().commitCursor(scope, eventId);
          committedId = eventId;
        }
      }
    }
    dropStream();
  }

  /** Reads the outputs that the stream has not delivered. */
  void readRemainder() throws IOException, InterruptedException {
    chooseClient().openOutputs(scope, /* follows= */ false).readAll(this::onEvent);
  }

  long getRepeatCount() {
    return repeatCount;
  }

  private void dropStream() throws InterruptedException {
    if (reader != null) {
      reader.interrupt();
      reader.join();
    }
    lastEventId = null;
  }

  private void onEvent(String eventId, HttpNodeClient.Event event) {
    int separatorIndex = event.id().indexOf('-');
    String partition = event.id().substring(0, separatorIndex);
    long sequence = Long.parseLong(event.id().substring(separatorIndex + 1));
    if (sequence <= lastSequencesByPartition.getOrDefault(partition, 0L)) {
      repeatCount++;
    } else {
      lastSequencesByPartition.put(partition, sequence);
      action.accept(event);
    }
    lastEventId = eventId;
  }

  private HttpNodeClient chooseClient() {
    return HttpNodeClient.chooseAny(clients);
  }
}
