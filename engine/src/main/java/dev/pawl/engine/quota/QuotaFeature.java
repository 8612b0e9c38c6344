package dev.pawl.engine.quota;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.protocol.PartitionRequest.ExchangeQuotaUse;

/** Provides the {@link StorageQuotas}, and takes part in the loans between partitions. */
public final class QuotaFeature implements Feature {
  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    StorageQuotas quotas =
        term.services()
            .provide(
                new StorageQuotas(
                    term.partitionId(),
                    term.replica(),
                    term.state(),
                    loop.directory(),
                    loop.scheduler(),
                    loop.memory(),
                    loop.forwardBudget(),
                    loop.notices()));
    term.hooks().turnEnd.add(quotas::endTurn);
    term.requests()
        .add(
            ExchangeQuotaUse.class,
            (call, request) -> call.replyAfterCommit(quotas.getLoans().exchangeUse(request)));
  }
}
