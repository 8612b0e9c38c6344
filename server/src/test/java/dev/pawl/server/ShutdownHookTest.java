package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ShutdownHookTest {
  @Test
  void hookEndsWhileTheStopIsBlocked() throws InterruptedException {
    Semaphore hungDisk = new Semaphore(0);
    Thread hook =
        NodeMain.createShutdownHook(hungDisk::acquireUninterruptibly, Duration.ofMillis(50));
    hook.start();
    try {
      assertThat(hook.join(Duration.ofSeconds(30))).isTrue();
    } finally {
      hungDisk.release();
    }
  }
}
