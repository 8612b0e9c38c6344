# Run indexes and tables of streams were in no budget

**Found by** a model-run reading of the manual and the code. It was not shown on real processes.

**Cause.** Bounds were per partition, tenant or request. Even the declared ones added up to 1.9 times the heap at `memory-mib=8192` with 8 cores. Run indexes came on top, and so did the tables of streams:
1.1 to 3.2 KB per stream and partition in a measurement of the live heap, or over 1 GB for 3,000 streams on 240 replicas.

**Fix.** `HeapPlan` divides the heap. Indexes, tables and loaded modules displace cached instances, and leaders refuse their largest tenants before those fill the rest.

**Cost.** The sizing rule asks for about twice the memory. The client pools, the entry cache and the budget for queues are smaller, so heavy outputs are flushed sooner; the effect on speed was not measured.

**What remains.** The budgets are only sure to fit from a `memory-mib` of 1,024 + 768 × `loop-count` on. With 4 loops they take about 107% of the heap at 2048, and 153% at 1024, because each must hold its largest item:
288 MiB for the largest message on a leader and a follower, and two guests' memories per loop. A leader judges by its own memory, so a follower with a smaller heap or more replicas is not protected.

**Tried and failed.** With no minimum for any pool, the budgets of a node of 1024 MiB with 4 loops still took 910 of 682 MiB, and `ResponseMemoryTest` failed, since a pool that is smaller than its largest item refuses that for ever.
Build b222fc28 documents `memory-mib=256` with up to 64 loops. That heap of 170 MiB is below the 184 MiB of one guest and one largest message on its leader, and its limits cannot fall, since history must replay. Refusing such nodes would end their upgrade.

**Test.** `HeapPlanTest`, `RunWriterTest.theIndexOfARunIsCountedUntilItsRelease`, and in `MemoryBoundsTest`: `otherResidentDataDisplacesCachedInstances`, `theTablesOfStreamsAreChargedUntilTheReplicaCloses` and `theLargestTenantIsRefusedWhenDataThatCannotBeEvictedFillsTheHeap`.

`MemoryBoundsTest.followerWithLessMemoryThanItsLeaderStaysWithinIt`, an expected failure, shows the unprotected follower.
