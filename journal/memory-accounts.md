# One tree of accounts, checked against the live heap

**Problem.** Twelve pools and several budgets guarded the heap, and nothing compared them with it. Their sum in `HeapPlan` omitted connections and event streams, and hostile tenants had ended a node of the documented size.

**Options.**

| Option | Verdict |
|---|---|
| Shrink every pool until the sum fits | [Failed before](bugs/D6.md): a pool below its largest item refuses that for ever |
| One node-wide balance that every queue charges | Followers, guests and the catalog cannot be refused, so they could take it below zero, and then even a removal would be refused. Loops would share a lock per message |
| Pools that can refuse share one parent. Loops keep their own counters, and publish them to the same tree | Chosen |

**Design.** Nine pools are children of `client_bytes`. For a child, "free" is the lesser of its own room and the parent's, so the tenants' rule is unchanged, and each has an eighth of its size guaranteed, so that filled event streams cannot stop frames.
At `memory-mib=2560` they take at most 244 MiB, where their sizes add up to 246 MiB plus an uncounted 640 MiB for streams and connections; at 1024, 97 MiB. `HeapPlan` builds the tree (`Account`), and `/metrics` shows it.
The loops' classes (`MemoryBudget`, `QueueBudget`, `ForwardBudget` and the permits) remain: they decide when to flush, evict or wait, which a balance alone does not.

**The check.** `HeapCheck` takes a class histogram, which collects garbage, and fails if three samples in a row exceed the accounts by 48 MiB. `HeapAccountingTest` runs it under each of 28 loads of 8 tenants on 240 partitions, and the soak under all at once,
also after a node was paused. CI drives each load for about a second, which reaches the pools' limits but not the default quotas; `-Dpawl.abuse.seconds` runs longer. It found:

| Uncharged | Measured | Fix |
|---|---|---|
| The keys of the 16 timers that each queue keeps in memory | 37 MiB above the baseline, with keys of 1,000 bytes | That window ends at 512 bytes of keys |
| Each deploy's binary and configuration, held by timeouts that cannot be cancelled | 119 MiB after a burst of updates. Runs of 6 s missed it, since the rate limit had stopped the tenants by then | Timers hold only a call's id |
| Replicas' fixed structures and retained buffers | 19 MiB at first, and 45 MiB after all loads | 96 KiB per replica |

Reading the code for the tree found four more, which no load had filled: guests' logs (512 KiB per partition, now charged and scaled to the heap), the results of changes, streams whose code was loaded already (now charged to `module_bytes`), and uncommitted entries,
which had a window per partition and now share four windows beyond the cache.

A planted queue that kept every client frame of a connection failed 9 of the 28 loads, with 48 to 211 MiB uncharged. Leaks below the margin per load go unnoticed.

**Soaks.** With 100 hostile tenants for 45 s on nodes of 1024 MiB and 63 partitions, and with 112 for 60 s at 2560 MiB and 240 partitions, no node exited, no heap exceeded its accounts, and every message of the honest tenant applied once,
through a pause and a restart. Nodes and load shared four CPUs of a loaded machine, and the honest p99 was 2.6 and 5.6 s, so [X6](bugs/X6.md) stays open.

**What remains.**

- The budgets fit only from 1,024 + 768 × `loop-count` MiB. The largest message takes 288 MiB on a leader and a follower, and each loop two guests' memories, which a heap of 170 MiB cannot hold by any accounting. That needs a limit on modules per stream that follows the heap.
- Memory off the heap is in no account. The soak only compares the resident size with `memory-mib`.
- Tokens, frames that wait for a peer's socket, and the batches of the HTTP gateway's producer have bounds, but no account.

## Followers

A leader refused growth only when its own tables filled its memory ([D6](bugs/D6.md)). From cluster version 4, a follower whose last eighth is filling reports the same limit with its heartbeat, and the leader applies the lowest.
The report of low volumes could have carried it with no new message, but the leader takes a quorum's value of that, which protects no single follower. The cost is that one small node now limits its partitions while it follows, as it already did while it led.
The expected failure gave a follower a finished log, which no leader could prevent; its replacement passes the follower's limit back after each message, and allows the last message's overshoot. The simulator's nodes have no heap, so they never report.

## Replays

A replay over HTTP reserved 16 MiB for its JSON, which left its tenant no room for a list on a small node ([clients5/09](bugs/clients5-09.md)). The JSON is now written in chunks from a view of the steps, so 6 MiB cover it from the start to the last byte.
Slow readers cannot overfill the pool, which is what ended the earlier attempt.

## History

[Shares of history](history-shares.md) has this part.

## A second copy of every configuration

On a busy machine, `HeapAccountingTest` failed for large configurations, with 48 MiB uncharged. A heap dump showed why: the node that validates or preloads a version kept the request's array, and the catalog decoded its own from the log. Only one was charged.
The cache now takes the catalog's arrays. The highest uncharged sample of that load fell from 51 to 34 MiB, in two runs each. An active version's loaded module still holds the request's copy, and a flush of the catalog holds one more while it runs.

## Uncharged heap of many loops

`SoakTest` failed in two of two full runs on a 32-core machine, with 55 to 67 MiB uncharged against a margin of 48, and passed in four of four runs that saw six processors. Its nodes took their `core-count` from the host.
The account of executions showed the difference: 273 to 298 MiB, which is two guests' memories on each of nine loops, against 32 to 37 MiB. The objects that are uncharged have not been identified.
The test now runs with `core-count=2` and with 10. The bug is open as uncharged-loops, an expected failure of the second run. `verify soak` keeps the host's default, so it still checks many loops on such a machine.
