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

- The budgets fit only from [320 × `loop-count`](#small-nodes) MiB.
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
The account of executions showed the difference: 273 to 298 MiB, which is two guests' memories on each of nine loops, against 32 to 37 MiB.

Heap dumps, summed by the shortest path from a root, identified the rest. The first three rows are from one node with nine loops; the others came from new loads and from reading what a module refers to.

| Uncharged | Measured | Fix |
|---|---|---|
| Each execution's buffer for outputs, which keeps its largest size | 14 MiB | Charged to `executions` |
| The marks of a guest's blocks, and the checkpoints' buffers | 4 MiB | The same |
| The batches of flushes, one or two per loop | 12 MiB | The account `flushes` |
| A loaded module's configuration, since blobs took it out of the catalog | 1 MiB each; the default quota allows 64 per tenant | Charged to the module cache. `MANY_CONFIGURATIONS` drives it |
| The whole binary of a module that has a name section | Up to 6 MiB each | Only the names are kept, and charged |
| The scrubber's read of the largest entry, which it held while it waited 16 s for its rate, and then kept as its buffer | 32 MiB, in `HeapAccountingTest`, half a minute after `MANY_MODULES` | It waits before the next read, and releases a large buffer |

The first guess was the loader's threads, whose number follows the cores. They were in no dump, but had no bound either:

| Compilation | Before | Now |
|---|---|---|
| The load of a deployed binary | A binary of 6 MiB may compile to 96 MiB, which was built three times over before the pool refused it | It stops at half of the pool, and holds at most 2.5 times its result |
| To machine code | Up to eight at a time, of 70 MiB each | One per 2 GiB of heap, like loads |

Both are in the account `compilations`. A task is charged what its thread has allocated since it began, up to its bound, so no compiler has to estimate anything. A fixed charge would have hidden other leaks from `HeapCheck` whenever a task ran.

## Small nodes

The budgets of a node of 1024 MiB with four loops took 153% of its heap. The largest item was the message of 16 modules, with 288 MiB.

| Option | Verdict |
|---|---|
| Fewer loops on a small node | `loop-count` must be the same on all nodes, so an upgraded node could not join |
| Fewer modules per stream | Refuses streams whose modules emit nothing, which is most |
| Refuse a message once its modules have emitted more than the node can hold | Chosen. It has no effect and is no trap, so replays do not depend on it |

What that leaves is the pinned memory, and the pools of modules, marks and HTTP connections are now at most fractions of it. Their sum may exceed it, so the module cache, which is the only one that can evict, shrinks while it is short.

| `memory-mib`, loops | Heap | Budgets | Pinned | Outputs of a message |
|---|---|---|---|---|
| 256, 2 | 170 | 339 | 80 | 2 |
| 512, 2 | 341 | 367 | 80 | 2 |
| 640, 2 | 426 | 405 | 100 | 2 |
| 1024, 2 | 682 | 648 | 241 | 7 |
| 1024, 4 | 682 | 648 | 153 | 2 |
| 2560, 2 | 1,706 | 1,621 | 493 | 32 |
| 4096, 4 | 2,730 | 2,594 | 1,008 | 32 |

All are MiB. The documented minimum fell from 1,024 + 768 × `loop-count` to 320 × `loop-count`. The price is that a node below the old minimum has less pinned memory than the half of its heap that it was allowed while it was overcommitted.

**The minimum only keeps a node running.** With 100 hostile tenants for 40 s on 240 partitions, nodes of 640 MiB stayed within their accounts and none exited, but their 100 MiB of pinned memory filled, and the honest tenant was refused too.
New tables of streams have since had to leave room for all HTTP connections. At 1,152 MiB, which is what the sizing rule gives for 240 replicas, the same soak applied every honest message, through a pause and a restart.
A weakness remains: a partition refuses tenants by their share of its data, so a hundred equal ones are refused only when the memory is 99.9% full, just before all are.

A planted queue of client frames left 93 to 287 MiB uncharged in three loads, and `MANY_CONFIGURATIONS` without its fix 82 MiB, against the margin of 48.

**256 MiB does not fit.** Its heap has 170 MiB. Two guests' memories (48), the largest client request at each stage (96) and the longest replay (40) are limits that programs and recorded history rely on, and they alone exceed it.
Release 0.2.0 documents that size, so such a node still starts, and heap-division stays open for it.

## Tests whose setup changed

A model's review of the new budgets noted that `SoakTest` now gives ten cores 3,200 MiB, the new minimum, so the run at 1,024 MiB that showed the uncharged heap was not repeated. `MemoryBoundsTest` has more headroom, and its other tenant shrinks a state instead of sending a first message.
`HeapPlanTest` no longer checks that instances keep some memory while modules, marks and outboxes are all full.
