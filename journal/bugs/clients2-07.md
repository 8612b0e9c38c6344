# The sink verified its topic against a deposed leader

Found by an independent, model-run test of the clients and connectors. After an unclean election, 2 of 10 sinks ran on without 20 committed outputs.

**Cause.** The admin client and a new consumer could both ask the old leader, which still had the records.

**Fix.** A write at or below a committed offset proves the loss. A transaction is aborted if the reported high watermark lacks its writes. Each verification has
a new admin client, refuses a leader epoch below those of the last records, and reads only from a broker that has reached the reported epoch.

**Cost and limits.** A verification creates a consumer for each partition. An idle sink that asks the old leader notices the loss only at its next write, or
when that broker rejoins.

**Test.** `DeposedLeaderTest.transactionIsAbortedIfTheDeposedLeaderVerifiedTheTopic`.
