package dev.pawl.protocol.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolTest {
  private final Pool pool = new Pool("streams", 64);

  @Test
  @ExpectedFailure(value = "connectors2/06", message = "a later request has taken the slot")
  void releasedSlotGoesToTheTenantThatWaitsForIt() throws InterruptedException {
    Pool slots = new Pool("requests", 1);
    slots.acquire(1, 1);
    Thread waiter =
        new Thread(
            () -> {
              try {
                slots.acquire(2, 1, Duration.ofHours(1));
              } catch (InterruptedException expected) {
                // The test has ended.
              }
            });
    waiter.start();
    while (waiter.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }

    boolean isOvertaken;
    // The monitor fixes the order in which the later request runs before the waiter has woken.
    synchronized (slots) {
      slots.release(1, 1);
      isOvertaken = slots.tryAcquire(1, 1);
    }
    waiter.interrupt();
    waiter.join();

    assertThat(isOvertaken).as("a later request has taken the slot").isFalse();
  }

  @Test
  void eachTenantGetsHalfOfWhatTheOthersLeave() {
    assertThat(IntStream.rangeClosed(1, 7).map(this::acquireAll))
        .containsExactly(32, 16, 8, 4, 2, 1, 1);
    assertRefused(1, ErrorCode.QUOTA_EXCEEDED);
    assertRefused(8, ErrorCode.UNAVAILABLE);

    pool.release(1, 32);
    assertThat(acquireAll(8)).isEqualTo(16);
  }

  @Test
  void childrenStayWithinTheirParentAndKeepTheirGuarantees() {
    Pool parent = new Pool("bytes", 1_000);
    List<Pool> children =
        List.of(
            parent.createChild("a", 900, 1, 100),
            parent.createChild("b", 90, 10, 10),
            parent.createChild("c", 900, 1, 100));
    Pool unused = parent.createChild("unused", 900, 1, 100);
    SplittableRandom random = new SplittableRandom(1);
    List<Runnable> releases = new ArrayList<>();
    long peakBytes = 0;
    for (int step = 0; step < 20_000; step++) {
      Pool child = children.get(random.nextInt(children.size()));
      int tenantId = random.nextInt(100);
      int amount = 1 + random.nextInt(8);
      if (random.nextInt(3) == 0 && !releases.isEmpty()) {
        releases.remove(random.nextInt(releases.size())).run();
      } else if (child.tryAcquire(tenantId, amount)) {
        releases.add(() -> child.release(tenantId, amount));
      }
      peakBytes =
          Math.max(
              peakBytes,
              children.stream().mapToLong(it -> it.getUsedAmount() * it.getUnitBytes()).sum());
      assertThat(unused.getFreeAmount()).isGreaterThanOrEqualTo(100);
    }

    assertThat(peakBytes).isBetween(880L, 900L);
    releases.forEach(Runnable::run);
    assertThat(parent.getUsedAmount()).isEqualTo(400);
  }

  private int acquireAll(int tenantId) {
    for (int count = 0; ; count++) {
      try {
        pool.acquire(tenantId, 1);
      } catch (PawlException e) {
        return count;
      }
    }
  }

  private void assertRefused(int tenantId, ErrorCode code) {
    assertThatThrownBy(() -> pool.acquire(tenantId, 1))
        .isInstanceOfSatisfying(PawlException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }
}
