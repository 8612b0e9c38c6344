package dev.pawl.connectors.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.pawl.connectors.webhook.TestReceiver.Request;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.values.Webhook;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stub resolver maps every host to the receiver that the test has started. */
@Timeout(120)
class WebhookSenderTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
  private static final Output OUTPUT =
      new Output(3, 7, "acme", "gps", "rule", "bus \"7\"\n\u00e9", 2, 1000, new byte[] {-128});

  private final List<Request> requests = new CopyOnWriteArrayList<>();

  /** The example of the specification's reference libraries. */
  @Test
  void signatureEqualsThatOfStandardWebhooks() {
    assertThat(
            WebhookSender.computeSignature(
                new Webhook("", "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"),
                "msg_p5jXN8AQM9LWM0D4loKWxJek",
                1614265330,
                "{\"test\": 2432232314}".getBytes(UTF_8)))
        .isEqualTo("v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
  }

  @Test
  void postsASignedOutputOverOneConnection() throws IOException {
    try (TestReceiver receiver = startReceiver(_ -> 204);
        WebhookSender sender = createSender(LONG_TIMEOUT, TestReceiver.NETWORK)) {
      Webhook webhook = Webhook.generate("http://hook.invalid:" + receiver.getPort() + "/a?b=c");
      sender.postOutput(webhook, OUTPUT);
      sender.postOutput(webhook, OUTPUT);

      Request request = requests.getFirst();
      assertThat(request.exchange().getRequestURI()).hasToString("/a?b=c");
      assertThat(request.json().get("key").asText()).isEqualTo(OUTPUT.key());
      assertThat(request.getPayload()).isEqualTo(OUTPUT.payload());
      assertThat(request.getHeader("webhook-id")).isEqualTo("3-7");
      long timeSeconds = Long.parseLong(request.getHeader("webhook-timestamp"));
      assertThat(request.getHeader("webhook-signature"))
          .isEqualTo(WebhookSender.computeSignature(webhook, "3-7", timeSeconds, request.body()));
      assertThat(requests.getLast().exchange().getRemoteAddress())
          .isEqualTo(request.exchange().getRemoteAddress());
    }
  }

  @Test
  void sendsNothingToARefusedAddress() throws IOException {
    try (TestReceiver receiver = startReceiver(_ -> 204);
        WebhookSender sender = createSender(LONG_TIMEOUT)) {
      for (String host : List.of("hook.invalid", "127.0.0.1")) {
        Webhook webhook = Webhook.generate("http://" + host + ":" + receiver.getPort());
        assertThatIOException()
            .isThrownBy(() -> sender.postOutput(webhook, OUTPUT))
            .withMessageContaining("--allow-network");
      }
      assertThat(requests).isEmpty();
    }
  }

  @Test
  void redirectIsAFailure() throws IOException {
    TestReceiver.Handler redirect =
        request -> {
          request.exchange().getResponseHeaders().set("Location", "/other");
          return request.getPath().equals("/other") ? 204 : 307;
        };
    assertThatIOException()
        .isThrownBy(() -> postOutput(redirect, LONG_TIMEOUT))
        .withMessage("status 307");
    assertThat(requests).hasSize(1);
  }

  @Test
  void silentReceiverTimesOut() {
    assertThatIOException()
        .isThrownBy(() -> postOutput(_ -> TestReceiver.waitForClose(), Duration.ofMillis(300)))
        .withMessage("no response within 300 ms");
  }

  @Test
  void endlessBodyIsNotRead() throws IOException {
    postOutput(
        request -> {
          request.exchange().sendResponseHeaders(200, 0);
          OutputStream body = request.exchange().getResponseBody();
          while (true) {
            body.write(new byte[1024]);
          }
        },
        LONG_TIMEOUT);
    assertThat(requests).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1,100000", "100,1"})
  void statusStandsIfTheHeadersExceedTheLimits(int headerCount, int valueLength)
      throws IOException {
    IntFunction<TestReceiver.Handler> createHandler =
        status ->
            request -> {
              for (int index = 0; index < headerCount; index++) {
                request.exchange().getResponseHeaders().set("X-" + index, "x".repeat(valueLength));
              }
              return status;
            };

    postOutput(createHandler.apply(204), LONG_TIMEOUT);

    assertThatIOException()
        .isThrownBy(() -> postOutput(createHandler.apply(500), LONG_TIMEOUT))
        .withMessage("status 500");
  }

  private void postOutput(TestReceiver.Handler handler, Duration timeout) throws IOException {
    try (TestReceiver receiver = startReceiver(handler);
        WebhookSender sender = createSender(timeout, TestReceiver.NETWORK)) {
      sender.postOutput(Webhook.generate(receiver.getUrl("/")), OUTPUT);
    }
  }

  private TestReceiver startReceiver(TestReceiver.Handler handler) throws IOException {
    return new TestReceiver(
        request -> {
          requests.add(request);
          return handler.handleRequest(request);
        });
  }

  private static WebhookSender createSender(Duration timeout, String... allowedNetworks) {
    return new WebhookSender(
        new AddressGuard(
            _ -> new InetAddress[] {InetAddress.ofLiteral("127.0.0.1")},
            Stream.of(allowedNetworks).map(Network::parse).toList()),
        timeout);
  }
}
