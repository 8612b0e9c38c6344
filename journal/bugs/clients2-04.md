# SIGTERM in an outage left the subscription uncommitted silently

Found by an independent, model-run test of the clients and connectors. The sink exited with 143 and no log line, and new shards repeated 120 outputs.

**Cause.** The shutdown hook ignored its timeout and any failure. A signal between two checks of the flag also skipped the commit.

**Fix.** The hook logs an error and halts with 1. The sink decides once whether it stops.

**Cost and limits.** None.

**Test.** `SinkRecoveryTest.sinkThatCannotCommitItsSubscriptionAtSigtermExitsWithError`.
