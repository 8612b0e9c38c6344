package dev.pawl.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolTest {
  private final Pool pool = new Pool("streams", 64);

  @Test
  void eachTenantGetsHalfOfWhatTheOthersLeave() {
    assertThat(IntStream.rangeClosed(1, 7).map(this::acquireAll))
        .containsExactly(32, 16, 8, 4, 2, 1, 1);
    assertRefused(1, ErrorCode.QUOTA_EXCEEDED);
    assertRefused(8, ErrorCode.UNAVAILABLE);

    pool.release(1, 32);
    assertThat(acquireAll(8)).isEqualTo(16);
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
