# A follower of a hot partition never gained on the log

- **Found by** an independent, model-run test of overrides, moves and zones.
- **Symptom.** Its lag rose for as long as the load lasted.
- **Cause.** Each read of 256 KiB waited for the WAL's next commit.
- **Fix.** A read reuses the last durable index of its group, if that has the entry and none was replaced. That alone failed on real nodes: one chunk per turn of the loop was still less than the intake. So a read also covers eight times what the log gained during the last one, up to 4 MiB.
- **Cost and limits.** One copy of that index per group.
- **Test.** `CatchUpLogTest.readsOfDurableEntriesDoNotEachWaitForACommit` and `CatchUpTest.followerGainsOnALogThatGrowsByMoreThanAChunkDuringEachRead`.

## Its return in 0.3.0

Once [every replica stored every input](../complete-replicas.md), the follower had to receive whole entries until the end of its catch-up. Run alternately on four CPUs of a loaded machine, 0.2.0 held twice, and the new code failed twice, with a lag that stayed at 4,000 to 6,500 entries.

The first guess was the throttle. Counters in the leader showed otherwise: it waited for a read during 55 to 70% of the time, for the throttle during 20%, and for the window during the rest. Reading and sending alternated, so the reader thread was idle while a chunk was sent.
`LogCursor` now reads one chunk ahead, but only if the log grows so fast that chunks have their maximum size. That costs at most one more window of heap per cursor of such a group, and never holds a large entry.

| | Before | After |
|---|---|---|
| MiB sent in 3 s, beside an intake of 203, in one run each | 146 to 420 | 276 to 359 |
| Highest tried intake, in commands per turn, at which `CatchUpTest`'s follower catches up | 160; it fails at 200 | 320; it fails at 400 |

That test now also runs at 280. With the change, the script held in each of three runs. Two of them alternated with 0.2.0, and took 71 and 77 s against its 58 and 76 s, so the margin on such a machine is small. The limit that remains is one direct read per entry on one thread. Concurrent reads would need the index at which each chunk ends, which only its read finds.
