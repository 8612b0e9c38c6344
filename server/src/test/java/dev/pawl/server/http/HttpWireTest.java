package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.http.connection.LimitedHeadersFactory;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What proxies and minimal clients do on the socket. */
@Tag("slow")
class HttpWireTest extends HttpTestBase {
  @Test
  void headHasTheHeadersOfGetAndNoBody() throws Exception {
    Caller caller = createTenant("head");

    String plain = exchange(caller, "HEAD", "/modules/echo", "\r\n");
    String events = exchange(caller, "HEAD", "/outputs", "\r\n");

    assertThat(plain)
        .startsWith("HTTP/1.1 200")
        .contains("content-length: ", "date: ")
        .endsWith("\r\n\r\n");
    assertThat(events)
        .startsWith("HTTP/1.1 200")
        .contains("x-accel-buffering: no")
        .doesNotContain("keepalive");
  }

  @Test
  void aHalfClosedUploadGetsItsAnswer() throws Exception {
    Caller caller = createTenant("half-closed");

    String complete =
        exchange(
            caller,
            "POST",
            "/messages",
            "Content-Length: " + MESSAGE.length() + "\r\n\r\n" + MESSAGE);
    String truncated =
        exchange(caller, "POST", "/messages", "Content-Length: 999\r\n\r\n" + MESSAGE);
    String truncatedChunks =
        exchange(
            caller,
            "POST",
            "/messages",
            "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n".formatted(MESSAGE.length(), MESSAGE));

    assertThat(complete).startsWith("HTTP/1.1 200").contains("\"applied\":1");
    assertThat(List.of(truncated, truncatedChunks))
        .allSatisfy(
            response -> assertThat(response).startsWith("HTTP/1.1 400").contains("had no effect"));
    assertThat(readEventFields(caller, "data", "")).hasSize(1);
  }

  @Test
  void aTargetInAbsoluteFormIsServed() throws Exception {
    Caller caller = createTenant("absolute");
    Caller proxy = caller.withPrefix(caller.getNodeUrl() + caller.prefix());

    assertThat(exchange(proxy, "GET", "/modules/echo", "\r\n")).startsWith("HTTP/1.1 200");
    assertThat(exchange(proxy, "GET", "/modules/echo?x=1", "\r\n"))
        .contains("no query parameter 'x'");
  }

  @Test
  void theCountOfHeadersIsLimited() throws Exception {
    // The request has one more header, for its token.
    String headers = "a: b\r\n".repeat(LimitedHeadersFactory.MAX_HEADER_COUNT - 1) + "\r\n";

    assertThat(exchange(operator, "GET", "/v1/caller", headers)).startsWith("HTTP/1.1 200");
    assertThat(exchange(operator, "GET", "/v1/caller", "a: b\r\n" + headers))
        .startsWith("HTTP/1.1 400")
        .contains("more than 100 headers");
  }

  /** Sends a request, shuts the output down, and returns all that the node sends. */
  private static String exchange(Caller caller, String method, String path, String rest)
      throws IOException {
    URI uri = URI.create(caller.getNodeUrl());
    try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
      String head =
          "%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n"
              .formatted(method, caller.prefix() + path, caller.token());
      socket.getOutputStream().write((head + rest).getBytes(UTF_8));
      // The end of the input would end an event stream that has started.
      if (!path.equals("/outputs")) {
        socket.shutdownOutput();
      }
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
