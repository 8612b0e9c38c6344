# A few messages with the permitted outputs ended several nodes

**Found by** an independent, model-run test of the sandbox and tenant isolation. 20 messages went to 16 modules that each emit 2 MiB.

**Cause.** Every partition could always add one entry, of up to 32 MiB, which is copied about five times before it is stored.

**Fix.** A message that has 2 MiB of outputs runs its next module only with one of the node's permits, and keeps it until they are stored, or for 5 s after it ends. A follower needs a permit for an entry of over 4 MiB.
At three times its budget for queues, all leaders of a loop wait.

**Cost.** Such messages run one at a time. One that waits takes a slot for suspended callbacks, and its loop polls without sleeping. Frames from peers are still bounded only per connection.

**Test.** `MemoryBoundsTest.aMessageWithLargeOutputsHoldsAPermitUntilTheyAreStored`, `followersDoNotAllApplyLargeOutputsAtOnce` and `aLeaderWithNoOutputsWaitsWhileItsLoopIsFull`.
