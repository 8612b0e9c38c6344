package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.PartitionRequest.ExchangeQuotaUse;
import dev.pawl.protocol.PartitionRequest.QuotaKey;
import dev.pawl.protocol.PartitionRequest.QuotaUse;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.StoredQuota;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two partitions borrows backlog while requests of the lending rounds are reordered. */
class QuotaLoansTest {
  private static final long QUOTA_BYTES = 8_000;
  private static final long SHARE_BYTES = QUOTA_BYTES / 2;
  private static final long MAX_OUTPUT_BYTES = 200;
  private static final long ROUND = 100;
  private static final QuotaKey QUOTA_KEY = new QuotaKey(1, StoredQuota.BACKLOG_BYTES);

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @BeforeEach
  void setQuota() {
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.BACKLOG_BYTES, QUOTA_BYTES);
    fixture.catalog.partitionCount = 2;
    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit))));
    fillBacklog(SHARE_BYTES * 3 / 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {ROUND, Long.MIN_VALUE})
  void delayedRequestOfAnEarlierRoundDoesNotChangeTheLoan(long round) {
    List<QuotaUse> totals = exchangeUse(round, List.of());
    fillBacklog(SHARE_BYTES);

    exchangeUse(round - 2, List.of());
    exchangeUse(round, List.of());
    exchangeUse(round + 1, totals);

    assertThat(fillBacklog(3 * QUOTA_BYTES)).isBetween(QUOTA_BYTES, QUOTA_BYTES + MAX_OUTPUT_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void totalThatOmitsTheLatestReportGrantsNoLoan(boolean hasNewLeader) {
    List<QuotaUse> totals = exchangeUse(ROUND, List.of());
    fillBacklog(SHARE_BYTES);
    if (hasNewLeader) {
      fixture.restart();
      fillBacklog(QUOTA_BYTES);
    } else {
      // A request from another term of the catalog.
      exchangeUse(ROUND + Long.MAX_VALUE / 2, List.of());
    }

    exchangeUse(ROUND, List.of());
    exchangeUse(ROUND + 1, totals);

    assertThat(fillBacklog(3 * QUOTA_BYTES)).isLessThan(SHARE_BYTES + MAX_OUTPUT_BYTES);
    exchangeUse(ROUND + 2, exchangeUse(ROUND + 1, totals));
    assertThat(fillBacklog(3 * QUOTA_BYTES)).isBetween(QUOTA_BYTES, QUOTA_BYTES + MAX_OUTPUT_BYTES);
  }

  @Test
  void newTermOfTheCatalogWithLowerRoundsGrantsALoan() {
    exchangeUse(ROUND, List.of());
    long round = ROUND - Long.MAX_VALUE / 2;

    exchangeUse(round + 1, exchangeUse(round, List.of()));

    assertThat(fillBacklog(3 * QUOTA_BYTES)).isBetween(QUOTA_BYTES, QUOTA_BYTES + MAX_OUTPUT_BYTES);
  }

  /** Returns the partition's uses, which are also the totals, since the other one is empty. */
  private List<QuotaUse> exchangeUse(long round, List<QuotaUse> totals) {
    return fixture.call(new ExchangeQuotaUse(round, totals, List.of(QUOTA_KEY))).uses();
  }

  /** Sends until a refusal or a backlog of {@code targetBytes}, and returns the backlog's size. */
  private long fillBacklog(long targetBytes) {
    String key =
        IntStream.range(0, 100)
            .mapToObj(index -> "k" + index)
            .filter(it -> fixture.catalog.getStreamRouting(1).getPartition(it) == 1)
            .findFirst()
            .orElseThrow();
    boolean isApplied;
    do {
      isApplied = fixture.send(1, key, "emit output").equals("APPLIED");
    } while (isApplied && fixture.getUsage().backlogBytes() < targetBytes);
    return fixture.getUsage().backlogBytes();
  }
}
