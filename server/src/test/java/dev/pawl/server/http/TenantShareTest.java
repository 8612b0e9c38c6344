package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.config.Pools;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One client takes all that it can get of a node's limit, and another tenant is still served. */
@Tag("slow")
class TenantShareTest extends HttpTestBase {
  private static final int CONTINUE = 100;
  private static final int TOO_MANY_REQUESTS = 429;

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void connectionsWithoutARequestDisplaceOnlyEachOther() throws Exception {
    Caller caller = createTenant("idle");
    Socket keptAlive = connect(caller);
    assertThat(sendHead(keptAlive, caller, "GET", "/modules/echo", "")).isEqualTo(200);
    Socket oldest = connect(caller);
    for (int count = 0;
        count < Pools.MIN_HTTP_REQUESTS + Pools.SPARE_HTTP_CONNECTIONS + 100;
        count++) {
      connect(caller);
    }
    assertThat(sendHead(connect(caller), caller, "GET", "/modules/echo", "")).isEqualTo(200);
    assertThat(sendHead(keptAlive, caller, "GET", "/modules/echo", "")).isEqualTo(200);
    assertThat(oldest.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void aTenantGetsAShareOfTheRequests() throws Exception {
    Caller caller = createTenant("requests");
    Caller other = createTenant("requests-other");
    int count = 0;
    int status;
    while ((status = startUpload(caller, 1)) == CONTINUE) {
      count++;
    }
    assertThat(status).isEqualTo(TOO_MANY_REQUESTS);
    assertThat(count).isBetween(1, Pools.MIN_HTTP_REQUESTS / 2);
    other.callSuccessfully("POST", "/messages", MESSAGE);

    closeSockets();
    while (caller.call("POST", "/messages", MESSAGE).statusCode() != 200) {
      Thread.sleep(100);
    }
  }

  @Test
  void aTenantGetsAShareOfTheOutputStreams() throws Exception {
    Caller caller = createTenant("streams");
    Caller other = createTenant("streams-other");
    int status;
    do {
      status = sendHead(connect(caller), caller, "GET", "/outputs", "");
    } while (status == 200);
    assertThat(status).isEqualTo(TOO_MANY_REQUESTS);
    assertThat(sendHead(connect(other), other, "GET", "/outputs", "")).isEqualTo(200);
    caller.callSuccessfully("POST", "/messages", MESSAGE);
  }

  @Test
  void tokensInUseTakeNoConnectionsBetweenNodes() throws Exception {
    String prefix = createTenant("tokens").prefix();
    List<Caller> callers = new ArrayList<>();
    for (int count = 0; count < 150; count++) {
      callers.add(new Caller(3, createToken("tokens", "send").get("secret").asText(), prefix));
      assertThat(startUpload(callers.getLast(), 1)).isEqualTo(CONTINUE);
    }

    for (Caller caller : callers) {
      caller.callSuccessfully("POST", "/messages", MESSAGE);
    }

    String metrics = new Caller(3, operator.token(), "").callSuccessfully("GET", "/metrics", "");
    assertThat(getSuffixes(metrics, "pawl_pool_used{pool=\"connections\"} "))
        .singleElement()
        .satisfies(count -> assertThat(Double.parseDouble(count)).isBetween(1.0, 6.0));
  }

  @Test
  void aTenantGetsAShareOfTheMemoryForBodies() throws Exception {
    Caller caller = createTenant("bodies");
    Caller other = createTenant("bodies-other");
    assertThat(startUpload(caller, Exchange.MAX_BODY_BYTES)).isEqualTo(CONTINUE);
    assertThat(startUpload(caller, Exchange.MAX_BODY_BYTES)).isEqualTo(TOO_MANY_REQUESTS);
    other.callSuccessfully("POST", "/messages", MESSAGE + " ".repeat(1 << 20));
  }

  @Test
  void unfinishedLargeHeadsDisplaceEachOther() throws Exception {
    Caller caller = createTenant("heads");
    String header = "X-Padding: " + "x".repeat(60_000) + "\r\n";
    for (int count = 0; count < 100; count++) {
      connect(caller).getOutputStream().write(("GET / HTTP/1.1\r\n" + header).getBytes(UTF_8));
      // The node reads each head before the next connection has one.
      caller.callSuccessfully("GET", "/modules/echo", "");
    }

    assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    assertThat(sendHead(connect(caller), caller, "GET", "/modules/echo", header)).isEqualTo(200);
  }

  @Test
  void aTenantGetsAShareOfTheMemoryForUnreadResponses() throws Exception {
    Caller caller = createTenant("responses");
    Caller other = createTenant("responses-other");
    for (int count = 0; count < 60; count++) {
      caller.callSuccessfully(
          "POST",
          "/messages",
          "{\"key\":\"k\",\"payload\":\"%d%s\"}".formatted(count, "x".repeat(60_000)));
    }

    int status = 200;
    for (int count = 0; count < 20 && status == 200; count++) {
      status = sendHead(connect(caller), caller, "GET", "/modules/echo/instances/k/replay", "");
    }

    assertThat(status).isEqualTo(TOO_MANY_REQUESTS);
    other.callSuccessfully("GET", "/modules/echo/instances", "");
    closeSockets();
    while (caller.call("GET", "/modules/echo/instances/k/replay", "").statusCode() != 200) {
      Thread.sleep(100);
    }
  }

  /** Starts a send whose body stays incomplete, and returns the first status. */
  private int startUpload(Caller caller, int sizeBytes) throws IOException {
    String headers = "Expect: 100-continue\r\nContent-Length: " + sizeBytes + "\r\n";
    return sendHead(connect(caller), caller, "POST", "/messages", headers);
  }

  private Socket connect(Caller caller) throws IOException {
    URI uri = URI.create(caller.getNodeUrl());
    Socket socket = new Socket(uri.getHost(), uri.getPort());
    socket.setSoTimeout(50_000);
    sockets.add(socket);
    return socket;
  }

  /** Sends a request's head, and returns the status of the next response. */
  private static int sendHead(
      Socket socket, Caller caller, String method, String path, String headers) throws IOException {
    String head =
        "%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%s\r\n"
            .formatted(method, caller.prefix() + path, caller.token(), headers);
    socket.getOutputStream().write(head.getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
        .lines()
        .filter(line -> line.startsWith("HTTP/1.1 "))
        .mapToInt(line -> Integer.parseInt(line.split(" ", 3)[1]))
        .findFirst()
        .orElseThrow();
  }
}
