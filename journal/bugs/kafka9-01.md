# kafka9/01: a source that was expelled during a rebalance filled recreated streams

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** The coordinator's broker hung during a rebalance, and another source took the partition. In 9 of 10 recreations, the new stream applied the old one's records.
- **Cause:** The fix of [expelled-member](expelled-member.md) exempted `RebalanceInProgressException`. The consumer throws it locally, and sends no heartbeat, while a JoinGroup request is unanswered.
- **Fix:** After `session.timeout.ms` without a successful commit, a source delivers nothing until one succeeds.
- **Cost:** A rebalance that lasts longer than that stops delivery until it ends.
- **Test:** `LongRebalanceTest.memberDeliversNothingOnceARebalanceOutlastsItsSession`.
