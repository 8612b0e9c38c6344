package dev.pawl.server.config;

import dev.pawl.protocol.frames.NodeTrustManager;
import dev.pawl.protocol.wire.Sha256;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time in which every certificate of a node's chain is valid.
 *
 * @param fingerprint the SHA-256 of the node's own certificate, in hexadecimal
 */
public record CertificateValidity(Instant start, Instant end, String fingerprint) {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateValidity.class);
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);
  private static final Duration LOG_INTERVAL = Duration.ofHours(6);

  public static CertificateValidity read(TlsFiles tls) throws IOException {
    try {
      List<X509Certificate> chain = NodeTrustManager.readCertificates(tls.certificate());
      return new CertificateValidity(
          Collections.max(chain.stream().map(link -> link.getNotBefore().toInstant()).toList()),
          Collections.min(chain.stream().map(link -> link.getNotAfter().toInstant()).toList()),
          Sha256.computeHex(chain.getFirst().getEncoded()));
    } catch (CertificateException e) {
      throw new IOException("cannot load " + tls.certificate() + ": " + e.getMessage(), e);
    }
  }

  /** Returns why clients and peers refuse the certificate at {@code now}, or null. */
  public @Nullable String findProblem(Instant now) {
    if (now.isAfter(end)) {
      return "tls-certificate expired at "
          + end
          + ", so no client or peer can connect; replace it and restart the node";
    }
    return now.isBefore(start)
        ? "tls-certificate is not valid before " + start + "; check the clock"
        : null;
  }

  /** Logs a problem or a near expiry now, every few hours, and when the certificate expires. */
  public void startLogging() {
    Instant now = Instant.now();
    String problem = findProblem(now);
    if (problem != null) {
      LOG.error("The node is not ready: {}", problem);
    } else if (now.plus(WARNING_PERIOD).isAfter(end)) {
      LOG.warn("tls-certificate expires at {}; replace it and restart the node", end);
    }
    Duration delay =
        now.isAfter(end)
            ? LOG_INTERVAL
            : Collections.min(List.of(LOG_INTERVAL, Duration.between(now, end).plusSeconds(1)));
    CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS)
        .execute(this::startLogging);
  }
}
