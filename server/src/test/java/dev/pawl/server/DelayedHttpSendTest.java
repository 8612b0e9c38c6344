package dev.pawl.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.local.Polling;
import dev.pawl.server.local.Ports;
import dev.pawl.testing.ExpectedFailure;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * An HTTP message waits between a node's HTTP API and its partition, as it does behind the batches
 * of another tenant. A proxy at the node's address withholds the frames of messages.
 */
@Tag("slow")
@Timeout(180)
class DelayedHttpSendTest {
  private static final String TOKEN = "operator-token-of-the-test";
  private static final String MESSAGE = "{\"key\":\"k\",\"payload\":\"\"}";
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  /** Emits 4 s after the last message. */
  private static final String SILENCE_WAT =
      """
      (module
        (import "pawl" "now_millis" (func $now_millis (result i64)))
        (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $timer_set (i32.const 1) (i64.add (call $now_millis) (i64.const 4000))))
        (func (export "on_timer") (param i32) (call $emit (i32.const 0) (i32.const 1))))
      """;

  private final int proxyPort;
  private final int nodePort;
  private final int httpPort;
  private volatile boolean withholdsMessages;

  DelayedHttpSendTest() throws IOException {
    proxyPort = Ports.findFreeRange(3);
    nodePort = proxyPort + 1;
    httpPort = proxyPort + 2;
  }

  @Test
  @ExpectedFailure(value = "suspects/16", message = "the key has an alert")
  void messageThatWaitsInTheNodeHoldsTheTimerOfItsKey(@TempDir Path directory) throws Exception {
    CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    try (ServerSocket proxy = new ServerSocket(proxyPort, 0, HOST);
        NodeServer server =
            new NodeServer(
                writeConfig(directory), SystemClock.createFiltered(null), fatalError::complete)) {
      AddressProxy.startThread(() -> acceptClients(proxy), proxy);
      server.start();
      deployModule();
      HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
      assertThat(callHttp(http, "POST", "/messages", MESSAGE).join().statusCode()).isEqualTo(200);

      withholdsMessages = true;
      AtomicReference<CompletableFuture<?>> pendingSend =
          new AtomicReference<>(CompletableFuture.completedFuture(null));
      boolean hasAlert =
          Polling.waitUntil(
              Duration.ofMinutes(1),
              () -> {
                // The sender repeats a message that has timed out.
                if (pendingSend.get().isDone()) {
                  pendingSend.set(callHttp(http, "POST", "/messages", MESSAGE));
                }
                return callHttp(http, "GET", "/outputs?follow=false", "")
                    .join()
                    .body()
                    .contains("data: ");
              });
      http.shutdownNow();

      assertThat(fatalError).isNotDone();
      assertThat(hasAlert).as("the key has an alert").isFalse();
    }
  }

  private NodeConfig writeConfig(Path directory) throws IOException {
    String settings =
        """
        node-id=1
        address=127.0.0.1:%d
        bind-address=127.0.0.1:%d
        http-address=127.0.0.1:%d
        data-directory=.
        cluster-secret=cluster-secret-of-the-test
        operator-token=%s
        core-count=1
        loop-count=2
        memory-mib=512
        """
            .formatted(proxyPort, nodePort, httpPort, TOKEN);
    return NodeConfig.read(Files.writeString(directory.resolve("node.properties"), settings));
  }

  private void deployModule() throws Exception {
    String address = "127.0.0.1:" + proxyPort;
    ClientOptions options =
        ClientOptions.of(List.of(address), TOKEN).withTimeout(Duration.ofMinutes(2));
    PawlClient.callOnce(options, new InitCluster(List.of(new NodeSpec(1, address, "")), 1));
    try (PawlClient client = PawlClient.connect(options)) {
      client.getAdmin().createTenant("acme");
      client.getAdmin().deployModule("acme", "gps", "m", WatCompiler.compile(SILENCE_WAT), false);
    }
  }

  private CompletableFuture<HttpResponse<String>> callHttp(
      HttpClient http, String method, String path, String body) {
    URI uri = URI.create("http://127.0.0.1:" + httpPort + "/v1/tenants/acme/streams/gps" + path);
    return http.sendAsync(
        HttpRequest.newBuilder(uri)
            .method(method, BodyPublishers.ofString(body, UTF_8))
            .header("Authorization", "Bearer " + TOKEN)
            .build(),
        BodyHandlers.ofString());
  }

  private void acceptClients(ServerSocket proxy) throws IOException {
    while (true) {
      Socket client = proxy.accept();
      Socket node = new Socket(HOST, nodePort);
      AddressProxy.startThread(() -> forwardRequests(client, node), node);
      AddressProxy.startThread(
          () -> node.getInputStream().transferTo(client.getOutputStream()), client);
    }
  }

  private void forwardRequests(Socket client, Socket node) throws IOException {
    DataInputStream input = new DataInputStream(client.getInputStream());
    node.setTcpNoDelay(true);
    byte[] length = new byte[Integer.BYTES];
    while (true) {
      input.readFully(length);
      byte[] frame = input.readNBytes(Bytes.getInt(length, 0));
      if (!withholdsMessages || Frames.getType(frame) != Frames.SEND) {
        node.getOutputStream().write(length);
        node.getOutputStream().write(frame);
      }
    }
  }
}
