# Named sources within their quota ended every node

**Found by** an independent, model-run test of the sandbox and tenant isolation. With 240 partitions, the nodes exited at 32,768 sources, and again at each start.

**Cause.** Marks were in no budget. Each table was one array, at most half full, which G1 rounded up to whole regions.

**Fix.** Marks get an eighth of the heap, divided among the node's replicas, and displace cached instances. A tenant may hold no more than it leaves free; existing sources and deletions are still served.
A table is up to three quarters full and split into arrays of 64 KiB. So 32,768 marks take 2 MiB, where one more took 8 MiB of regions.

**Cost.** With `memory-mib=2048` and 240 replicas, one tenant gets 6,144 marks in a partition. Forwarded messages that need a new mark wait at the share. A lookup reads one more array.

**Test.** `MemoryBoundsTest.aTenantGetsHalfOfThePartitionsMarks`.

**The reproduction** looks for `QUOTA_EXCEEDED` in the exception's text, which has no code, and so stops in its setup. A variant that prints the code holds: the refusal comes at 6,144 marks, and no node exits, also in two restarts.
