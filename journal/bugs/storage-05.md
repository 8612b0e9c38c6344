# storage/05: the queues of outboxes exhaust the heap

- **Found by:** An independent, model-run test of storage.
- **How it showed:** Nodes ended while forwarded messages waited for many streams.
- **Cause:** That of [engine/11](engine-11.md).
- **Fix:** The same.
- **Cost and limits:** The first reproduction expects all of its million messages to be accepted, in 900,000 queues on nodes of 512 MiB. They are now refused and no node exits, which it reports as a failed setup. A variant holds that offers all messages for 240 s, requires a refusal that names the queues, restarts all nodes, and sends for another tenant. A batch of 2,000 gets status 504 with no such reason; a single message gets 503 with it.
- **Test:** `ForwardingTest.queuesStayWithinTheirMemoryWhileOtherMessagesApply`.
