# A follower that caught up exhausted its heap at every start

**Found by** an independent, model-run test of the storage. A node missed 20,000 messages that each created 64 KiB of zeros, and never started again.

**Cause.** Only a leader's intake checked the budget for instances. A record of 50 bytes creates such an instance, so the log was applied faster than it was flushed, and nothing is evicted during a flush.

**Fix.** Past the budget, a follower needs one of the node's permits (`ApplyThrottle`). It applies about 4 MiB, flushes, evicts and releases the permit, which depends on no other partition.
A leader ends an entry at 4 MiB of changed instances. A deposed leader discards uncommitted state while memory is short. Log reads are limited per loop, and a cursor keeps no large entry that waits.

**Cost.** Under memory pressure, partitions catch up one at a time. An entry of an earlier build is applied whole, however many instances it creates.

**What failed.** The cursor first dropped a large entry after every step. A turn starts with a step that applies nothing, so the entry was read again without end.
The simulator showed that with the thresholds lowered to a few hundred bytes, and `LargeEntryTest` covers it.

**Test.** `MemoryBoundsTest.followersThatCatchUpStayNearTheInstanceBudget` and `anEntryCreatesABoundedSizeOfInstances`.
