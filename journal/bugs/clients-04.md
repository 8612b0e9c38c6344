# Concurrent deletions of subscriptions dropped unread outputs

Found by an independent, model-run test of the clients.

**Symptom.** Two requests deleted a stream's two subscriptions at once. Both succeeded, and 100 unread outputs were gone.

**Cause.** The client checked the backlog, and then sent a deletion without a condition.

**Fix.** If a deletion would leave a stream with no subscription, the catalog's leader asks every partition for the streams with uncommitted outputs.
It checks the answer against the catalog of the deciding transaction (`CheckedRemovals`). A list of checked streams from the client was considered,
but a delayed request would carry an old one.

**Cost and limits.** One more round to all partitions. Before cluster version 3, only the client's check runs. An output that is emitted during the
deletion is dropped, like one after it.

**Test.** `CommandTargetTest.concurrentDeletionsKeepTheLastSubscriptionOfUnreadOutputs`.
