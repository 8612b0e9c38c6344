package dev.pawl.control.node;

import static dev.pawl.protocol.PartitionRequest.ALL_STREAMS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RefusalNotifierTest implements Clock {
  private final Timers timers = new Timers(this);
  private final List<Long> callMillis = new ArrayList<>();
  private final Map<Integer, List<Long>> noticeMillisByTenantId = new HashMap<>();
  private final RefusalNotifier notifier =
      new RefusalNotifier(
          () -> Catalog.EMPTY, this::onNotice, timers, task -> timers.schedule(0, task));
  private long nowMillis;

  @Test
  void everyRefusalIsNearANoticeAndNoticesAreRateLimited() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, Integer> tenantIdsByRefusalMillis = new HashMap<>();
    for (; nowMillis < 20_200; nowMillis++) {
      if (nowMillis < 20_000) {
        int tenantId = 1 + random.nextInt(1 + random.nextInt(100));
        tenantIdsByRefusalMillis.put(nowMillis, tenantId);
        notifier.reportRefusal(new Principal(tenantId, Principal.Role.SEND), ALL_STREAMS);
      }
      timers.runDue();
    }

    assertThat(callMillis).hasSizeLessThanOrEqualTo(202);
    assertThat(noticeMillisByTenantId.values()).allMatch(times -> times.size() <= 20);
    tenantIdsByRefusalMillis.forEach(
        (millis, tenantId) ->
            assertThat(noticeMillisByTenantId.get(tenantId))
                .anyMatch(it -> it > millis - 1_000 && it <= millis + 100));
  }

  @Test
  void tokenThatCannotSendAndUnknownStreamCauseNoNotice() {
    notifier.reportRefusal(new Principal(1, Principal.Role.CONSUME), ALL_STREAMS);
    notifier.reportRefusal(Principal.OPERATOR, 7);

    timers.runDue();

    assertThat(callMillis).isEmpty();
  }

  private void onNotice(HoldTimers notice) {
    callMillis.add(nowMillis);
    for (RefusalScope scope : notice.scopes()) {
      noticeMillisByTenantId
          .computeIfAbsent(scope.tenantId(), _ -> new ArrayList<>())
          .add(nowMillis);
    }
  }

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(nowMillis);
  }

  @Override
  public long getEpochMillis() {
    return nowMillis;
  }
}
