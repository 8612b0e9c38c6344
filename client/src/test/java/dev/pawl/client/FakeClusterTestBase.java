package dev.pawl.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.routing.StreamRouting;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test a fake cluster and a client of it. */
@Timeout(60)
public abstract class FakeClusterTestBase {
  public FakeCluster cluster;
  public PawlClient client;

  @BeforeEach
  void startCluster() throws IOException {
    startCluster(0);
  }

  void startCluster(long seed) throws IOException {
    cluster = new FakeCluster(seed);
    client = PawlClient.connect(cluster.getOptions());
  }

  void restartCluster(long seed) throws IOException {
    stopCluster();
    startCluster(seed);
  }

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  public static Message createMessage(String key, Object payload) {
    return Message.of(key, payload.toString().getBytes(UTF_8));
  }

  static int getPartition(int streamId, String key) {
    return StreamRouting.ofOriginalSlices(FakeCluster.PARTITIONER, streamId).getPartition(key);
  }

  public static void assertEnds(
      CompletableFuture<SendResult> send, SendStatus status, ErrorCode code) {
    SendResult result = send.join();
    assertThat(result.status()).isEqualTo(status);
    assertThat(result.failure() == null ? null : result.failure().code()).isEqualTo(code);
  }

  public static void assertFails(Runnable action, ErrorCode code) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(PawlException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(2);
    }
  }
}
