package dev.pawl.connectors.webhook;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.values.Webhook;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.DefaultHttpResponseParserFactory;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.DefaultRoutePlanner;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultClassicHttpResponseFactory;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/** Posts single outputs, signed as Standard Webhooks specifies. Thread-safe. */
final class WebhookSender implements AutoCloseable {
  static final int MAX_CONNECTIONS = 4096;

  private static final int MAX_RESPONSE_BODY_BYTES = 16 << 10;
  private static final int MAX_RESPONSE_LINE_BYTES = 8 << 10;
  private static final int MAX_RESPONSE_HEADERS = 64;
  private static final String HMAC = "HmacSHA256";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The status of the calling thread's last response, or 0. */
  private static final ScopedValue<AtomicInteger> STATUS = ScopedValue.newInstance();

  /** The parser calls it at the status line, before it reads a header that it may refuse. */
  private static final class StatusRecorder extends DefaultClassicHttpResponseFactory {
    @Override
    public ClassicHttpResponse newHttpResponse(int status, String reasonPhrase) {
      STATUS.get().set(status);
      return super.newHttpResponse(status, reasonPhrase);
    }
  }

  private final CloseableHttpClient http;
  private final Duration timeout;
  private final ScheduledThreadPoolExecutor deadlines =
      new ScheduledThreadPoolExecutor(1, Thread.ofVirtual().name("deadlines").factory());

  /** {@code timeout} bounds a whole request, however slowly the receiver reads or answers. */
  WebhookSender(AddressGuard guard, Duration timeout) {
    this.timeout = timeout;
    deadlines.setRemoveOnCancelPolicy(true);
    Http1Config limits =
        Http1Config.custom()
            .setMaxLineLength(MAX_RESPONSE_LINE_BYTES)
            .setMaxHeaderCount(MAX_RESPONSE_HEADERS)
            .build();
    http =
        HttpClients.custom()
            .setConnectionManager(
                PoolingHttpClientConnectionManagerBuilder.create()
                    .setDnsResolver(guard)
                    .setConnectionFactory(
                        ManagedHttpClientConnectionFactory.builder()
                            .http1Config(limits)
                            .responseParserFactory(
                                new DefaultHttpResponseParserFactory(
                                    limits, null, new StatusRecorder()))
                            .build())
                    // A host's next address gets its turn within the request's timeout.
                    .setDefaultConnectionConfig(
                        ConnectionConfig.custom()
                            .setConnectTimeout(Timeout.of(timeout.dividedBy(3)))
                            .build())
                    .setMaxConnTotal(MAX_CONNECTIONS)
                    // Tenants may share a host, so a lower limit would let one block another.
                    .setMaxConnPerRoute(MAX_CONNECTIONS)
                    .build())
            // No proxy, which would resolve the host without the guard.
            .setRoutePlanner(new DefaultRoutePlanner(null))
            .setDefaultRequestConfig(
                RequestConfig.custom()
                    .setAuthenticationEnabled(false)
                    .setProtocolUpgradeEnabled(false)
                    .build())
            .evictIdleConnections(TimeValue.ofMinutes(1))
            .disableRedirectHandling()
            .disableAutomaticRetries()
            .disableCookieManagement()
            .disableContentCompression()
            .setUserAgent("Pawl")
            .build();
  }

  /** Returns once the receiver has answered with a status from 200 to 299, and throws otherwise. */
  void postOutput(Webhook webhook, Output output) throws IOException {
    byte[] body = encodeBody(output);
    long timeSeconds = Instant.now().getEpochSecond();
    HttpPost request = new HttpPost(webhook.url());
    request.setHeader("webhook-id", output.getId());
    request.setHeader("webhook-timestamp", timeSeconds);
    request.setHeader(
        "webhook-signature", computeSignature(webhook, output.getId(), timeSeconds, body));
    request.setEntity(new ByteArrayEntity(body, ContentType.create("application/json")));
    Future<?> deadline =
        deadlines.schedule(request::cancel, timeout.toNanos(), TimeUnit.NANOSECONDS);
    int status;
    try {
      status = executeRequest(request);
    } catch (IOException | RuntimeException e) {
      // The library reports a cancelled lease, and some malformed responses, as unchecked.
      throw new IOException(
          request.isCancelled()
              ? "no response within " + timeout.toMillis() + " ms"
              // The message may quote the response.
              : e.toString().replaceAll("[^ -~]", "?"),
          e);
    } finally {
      deadline.cancel(false);
    }
    if (status / 100 != 2) {
      throw new IOException("status " + status);
    }
  }

  /** Reads a short body, so that the connection can be reused, and closes it after any other. */
  private int executeRequest(HttpPost request) throws IOException {
    AtomicInteger status = new AtomicInteger();
    ClassicHttpResponse response;
    try {
      response =
          ScopedValue.where(STATUS, status).call(() -> http.executeOpen(null, request, null));
    } catch (IOException | RuntimeException e) {
      if (status.get() < HttpStatus.SC_SUCCESS) {
        throw e;
      }
      return status.get(); // The library has closed the connection.
    }
    try {
      HttpEntity entity = response.getEntity();
      if (entity != null
          && entity.getContent().readNBytes(MAX_RESPONSE_BODY_BYTES).length
              == MAX_RESPONSE_BODY_BYTES) {
        request.cancel();
      }
      response.close();
    } catch (IOException _) {
      request.cancel(); // The status stands.
    }
    return response.getCode();
  }

  static String computeSignature(Webhook webhook, String id, long timeSeconds, byte[] body) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(webhook.decodeKey(), HMAC));
      mac.update((id + "." + timeSeconds + ".").getBytes(US_ASCII));
      return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(body));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }

  private static byte[] encodeBody(Output output) throws IOException {
    return JSON.writeValueAsBytes(
        JSON.createObjectNode()
            .put("id", output.getId())
            .put("time_millis", output.timeMillis())
            .put("tenant", output.tenant())
            .put("stream", output.stream())
            .put("module", output.module())
            .put("key", output.key())
            .put("generation", output.generation())
            .put("payload_base64", output.payload()));
  }

  @Override
  public void close() {
    http.close(CloseMode.IMMEDIATE);
    deadlines.shutdownNow();
  }
}
