# The repair after a node's death ended the survivors

**Found by** an independent, model-run test of the storage. New replicas were filled from a small log that creates large states, and two of three nodes exited.

**Cause.** That of [the catch-up](storage-01.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `MemoryBoundsTest.followersThatCatchUpStayNearTheInstanceBudget`.
