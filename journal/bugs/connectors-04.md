# A new sink stored cursor 0 for an unavailable partition

Found by an independent, model-run test of the connectors.

**Symptom.** After a restart the sink repeated outputs, or failed with `CURSOR_EXPIRED` at every start.

**Cause.** `OutputConsumer.getCursor` turned a position that it did not know yet into 0.

**Fix.** With a subscription, the cursor keeps `STORED_CURSOR` for that partition, so a resumed consumer starts where the running one would have.

**Cost and limits.** If another consumer commits that partition of the same subscription meanwhile, the resumed one starts after that commit. An
earlier test required the opposite, which only cursor 0 can give, and was replaced.

**Test.** `OutputConsumerTest.unavailablePartitionDelaysNoOutputAndResumesAtTheCommittedCursor`.
