# SIGTERM in a rebalance ended a source with 143 and no commit

Found by an independent, model-run test of the fixes to the Kafka connectors. 100 records were applied, and the offset stayed at 0.

**Cause.** The final commit only logged Kafka's refusal, as a periodic one does.

**Fix.** The source pauses its partitions, and polls and commits until Kafka accepts. It exits with 1 after 8 s, or if it loses a partition meanwhile.

**Cost.** A stop during a rebalance takes up to 8 s longer.

**Test.** `SourceShutdownTest.sigtermDuringARebalanceCommitsOrFails`.
