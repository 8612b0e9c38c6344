# Run indexes and tables of streams were in no budget

**Found by** a model-run reading of the manual and the code. It was not shown on real processes.

**Cause.** Bounds were per partition, tenant or request. Even the declared ones added up to 1.9 times the heap at `memory-mib=8192` with 8 cores. Run indexes came on top, and so did the tables of streams:
1.1 to 3.2 KB per stream and partition in a measurement of the live heap, or over 1 GB for 3,000 streams on 240 replicas.

**Fix.** `HeapPlan` divides the heap. Indexes, tables and loaded modules displace cached instances, and leaders refuse their largest tenants before those fill the rest.

**Cost.** The sizing rule asks for about twice the memory. The client pools, the entry cache and the budget for queues are smaller, so heavy outputs are flushed sooner; the effect on speed was not measured.

**What remains.** The budgets are only sure to fit from a `memory-mib` of 1,024 + 768 × `loop-count` on. With 4 loops they take 103% of the heap at 2048, and 144% at 1024, because each must hold its largest item:
288 MiB for the largest message on a leader and a follower, and two guests' memories per loop. A leader judges by its own memory, so a follower with a smaller heap or more replicas is not protected.

**Test.** `HeapPlanTest`, `RunWriterTest.theIndexOfARunIsCountedUntilItsRelease`, and in `MemoryBoundsTest`: `otherResidentDataDisplacesCachedInstances`, `theTablesOfStreamsAreChargedUntilTheReplicaCloses` and `theLargestTenantIsRefusedWhenDataThatCannotBeEvictedFillsTheHeap`.

No test shows the unprotected follower. Its symptom is an exhausted heap, which needs separate JVMs, and depends on the timing of their garbage collectors.
