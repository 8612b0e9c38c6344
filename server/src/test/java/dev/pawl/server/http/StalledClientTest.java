package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.Polling;
import dev.pawl.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A client that has stalled or disconnected holds nothing that others need. */
@Tag("slow")
class StalledClientTest extends HttpTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  /** Its timer repeats, so a backtest runs it for each millisecond of the history. */
  private static final String ENDLESS_WAT =
      """
      (module
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (memory (export "memory") 1)
        (func $run (local $count i32)
          (call $timer_set (i32.const 1) (i64.const 0))
          (loop $next
            (local.set $count (i32.add (local.get $count) (i32.const 1)))
            (br_if $next (i32.lt_u (local.get $count) (i32.const 100000)))))
        (func (export "on_message") (call $run))
        (func (export "on_timer") (param i32) (call $run)))
      """;

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  @ExpectedFailure(value = "interfaces/17", message = "the other tenant's batch is accepted")
  void stalledUploadsBlockNoBatchOfAnotherTenant() throws Exception {
    Caller other = createTenant("uploads-other");
    Caller first = createTenant("uploads-first");
    Caller second = createTenant("uploads-second");
    startUpload(first, Exchange.MAX_BODY_BYTES);
    startUpload(second, Exchange.MAX_BODY_BYTES / 8 * 7);
    var request =
        other.createRequest("POST", "/messages", (MESSAGE + " ".repeat(1 << 20)).getBytes(UTF_8));

    boolean isAccepted =
        Polling.waitUntil(
            TIMEOUT,
            () ->
                HTTP.sendAsync(request, BodyHandlers.discarding())
                    .handle((response, error) -> error == null && response.statusCode() == 200)
                    .join());

    assertThat(isAccepted).as("the other tenant's batch is accepted").isTrue();
  }

  @Test
  @ExpectedFailure(value = "interfaces/06", message = "the next reader has its outputs or an error")
  void pausedReadersStopNoOtherEventStream() throws Exception {
    Caller caller = createTenant("readers");
    // The backlog exceeds the buffers of a socket several times.
    for (int index = 0; index < 300; index++) {
      caller.callSuccessfully(
          "POST",
          "/messages",
          "{\"key\":\"key-%d\",\"payload\":\"%s\"}".formatted(index, "x".repeat(60_000)));
    }

    for (int pausedCount = 1; pausedCount <= 12; pausedCount++) {
      assertThat(readStatus(sendHead(caller, "GET", "/outputs", ""))).isIn(200, 429, 503);
      CompletableFuture<HttpResponse<Void>> response =
          HTTP.sendAsync(
              caller.createRequest("GET", "/outputs?follow=false", new byte[0]),
              BodyHandlers.discarding());

      boolean hasEnded = Polling.waitUntil(TIMEOUT, response::isDone);

      response.cancel(true);
      assertThat(hasEnded)
          .as("beside %d paused ones, the next reader has its outputs or an error", pausedCount)
          .isTrue();
    }
  }

  @Test
  @ExpectedFailure(value = "features/10", message = "the backtest has released its memory")
  void backtestStopsWhenItsClientDisconnects() throws Exception {
    Caller caller = createTenant("backtest");
    caller.callSuccessfully("POST", "/messages", createBatch(100));
    operator.callSuccessfully(
        "PATCH", "/v1/tenants/backtest/quotas", "{\"fuel_per_second\":1000000}");
    byte[] wasm = WatCompiler.compile(ENDLESS_WAT);
    Socket socket =
        sendHead(
            caller,
            "POST",
            "/modules/echo/backtest?since=1h",
            "Content-Length: " + wasm.length + "\r\n");
    socket.getOutputStream().write(wasm);
    assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> sumRebuildBytes() > 0)).isTrue();

    socket.close();

    try {
      // A partition drops a backtest 4 s after its last request. A change of leaders does so only
      // briefly, so several consecutive polls must find no memory in use.
      AtomicInteger idlePollCount = new AtomicInteger();
      Polling.Condition isReleased =
          () -> idlePollCount.updateAndGet(count -> sumRebuildBytes() == 0 ? count + 1 : 0) == 10;
      assertThat(Polling.waitUntil(TIMEOUT.plusSeconds(4), isReleased))
          .as("the backtest has released its memory")
          .isTrue();
    } finally {
      operator.callSuccessfully("DELETE", "/v1/tenants/backtest?discard_unread=true", "");
    }
  }

  private static double sumRebuildBytes() {
    return cluster.getNodeIds().stream()
        .map(
            id ->
                new Caller(id, operator.token(), "").createRequest("GET", "/metrics", new byte[0]))
        .map(request -> HTTP.sendAsync(request, BodyHandlers.ofString()).join().body())
        .map(text -> getSuffixes(text, "pawl_memory_used_bytes{account=\"heap/work/rebuilds\"} "))
        .mapToDouble(values -> Double.parseDouble(values.getFirst()))
        .sum();
  }

  private void startUpload(Caller caller, int sizeBytes) throws IOException {
    String headers = "Expect: 100-continue\r\nContent-Length: " + sizeBytes + "\r\n";
    assertThat(readStatus(sendHead(caller, "POST", "/messages", headers))).isEqualTo(100);
  }

  private Socket sendHead(Caller caller, String method, String path, String headers)
      throws IOException {
    URI uri = URI.create(caller.getNodeUrl());
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4 << 10);
    socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
    String head =
        "%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%s\r\n"
            .formatted(method, caller.prefix() + path, caller.token(), headers);
    socket.getOutputStream().write(head.getBytes(UTF_8));
    return socket;
  }

  private static int readStatus(Socket socket) throws IOException {
    socket.setSoTimeout((int) TimeUnit.MINUTES.toMillis(1));
    String start = new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    return Integer.parseInt(start.substring("HTTP/1.1 ".length()));
  }
}
