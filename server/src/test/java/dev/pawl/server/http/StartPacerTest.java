package dev.pawl.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StartPacerTest {
  private static final int ONE_SECOND_READ_COUNT = StartPacer.READS_PER_CORE_SECOND;

  private final AtomicLong nowNanos = new AtomicLong();

  @Test
  void startsFollowTheRateOfAllCoresAfterABurst() {
    StartPacer pacer = new StartPacer(2, nowNanos::get, nanos -> nowNanos.addAndGet(nanos / 2 + 1));
    pacer.awaitTurn(1, 240, () -> true);
    pacer.awaitTurn(1, 240, () -> true);
    assertThat(nowNanos).hasValue(0);

    for (int index = 2; index <= 2_500; index++) {
      assertThat(pacer.awaitTurn(index % 30, 240, () -> true)).isTrue();
    }
    long expectedNanos = SECONDS.toNanos(10) - StartPacer.BURST_NANOS;
    assertThat(nowNanos).hasValueBetween(expectedNanos - 10_000, expectedNanos + 10_000);
  }

  @Test
  void disconnectedClientDelaysNoOther() {
    StartPacer pacer = new StartPacer(1, nowNanos::get, nowNanos::addAndGet);
    assertThat(pacer.awaitTurn(1, ONE_SECOND_READ_COUNT, () -> false)).isFalse();
    assertThat(pacer.awaitTurn(1, ONE_SECOND_READ_COUNT, () -> true)).isTrue();
    assertThat(nowNanos).hasValue(0);
  }

  @Test
  void tenantWaitsForOnlyOneStartOfABusyTenant() throws InterruptedException {
    Thread testThread = Thread.currentThread();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    StartPacer pacer =
        new StartPacer(
            1,
            nowNanos::get,
            nanos -> {
              if (!Thread.currentThread().equals(testThread)) {
                resumption.join();
              }
              nowNanos.addAndGet(nanos);
            });
    pacer.awaitTurn(1, ONE_SECOND_READ_COUNT, () -> true);
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      threads.add(
          Thread.startVirtualThread(() -> pacer.awaitTurn(1, ONE_SECOND_READ_COUNT, () -> true)));
      while (threads.getLast().getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
    }

    pacer.awaitTurn(2, ONE_SECOND_READ_COUNT, () -> true);
    long waitNanos = nowNanos.get();
    resumption.complete(true);
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(waitNanos).isBetween(SECONDS.toNanos(1), SECONDS.toNanos(2));
  }
}
