# storage/05: the queues of outboxes exhaust the heap

- **Found by:** An independent, model-run test of storage.
- **How it showed:** Nodes ended while forwarded messages waited for many streams.
- **Cause:** That of [engine/11](bug-engine-11.md).
- **Fix:** The same.
- **Test:** `ForwardingTest.queuesStayWithinTheirMemoryWhileOtherMessagesApply`.
