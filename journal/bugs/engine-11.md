# engine/11: waiting forwarded messages exhaust the heap

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** With 240 partitions and 100 destinations, nodes ran out of heap at a tenth of `backlog-bytes`, and again after a restart.
- **Cause:** Every replica keeps a queue for each pair of streams and of partitions, and nothing counted them. Links also kept their buffers, and were never removed.
- **Fix:** Each loop counts the queues that it leads against a sixteenth of the heap, and a tenant may hold no more than it leaves free. Past that, a message whose callbacks have sent is refused before it is logged, so last stages go on. The limit rises with the hop count, so a later stage can empty an earlier one. A limit for each partition would not do: one message can add 4,096 queues to each of 240 partitions. Queues displace cached instances on every replica.
- **Cost and limits:** A node of 1 GiB refuses a tenant whose messages wait for all 240 partitions long before `backlog-bytes`. The count assumes that a node follows about twice the queues that it leads.
- **Test:** `ForwardingTest.queuesStayWithinTheirMemoryWhileOtherMessagesApply`.
