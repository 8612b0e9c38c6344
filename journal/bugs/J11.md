# J11: forwarded frames for a congested partition have no bound

- **Found by:** A model-run reading of the code.
- **How it showed:** In a unit test, `IntakeQueue` kept all 50 MiB that were forwarded to a congested partition. No node was seen to run out of memory.
- **Cause:** Only the senders' budgets bounded the frames, and a sender frees its budget at a timeout.
- **Fix:** Each loop has a pool of 16 MiB for them, of which a partition may take half. Further frames are dropped, and sent again from their outboxes.
- **Cost:** A dropped frame delays its queues by the timeout of 1 s. `HeapPlan` at first omitted the pool, and exceeded its 90% by that much. It now counts it, and the entry cache of a heap over 4 GiB is up to 128 MiB smaller, so the sizing rule still holds (`HeapPlanTest.budgetsFitFromTheDocumentedMemoryOn`).
- **Test:** `IntakeQueueTest.forwardedFramesOfACongestedPartitionAreBoundedAndLeaveRoomForOthers`.
