# Pools

## Problem

One tenant within its default quotas could end every node of release 0.1.0. Each connection had bounds (8 MiB inbound, at least 80 MiB of replies), but nothing
bounded the connections, or the pages being built for them, or compiled code.

## Decisions

The HTTP port already had the right rule, that a tenant holds no more than it leaves free. That class became `Pool`, and `Pools` sizes all of them.

| Resource | Option | Verdict |
|---|---|---|
| Inbound frames | Refuse the frame | Rejected: the client would send it again, to a node that is behind |
| | Grow the buffer as bytes arrive | Rejected: a client can send all but the last byte |
| | Charge the announced length, and pause the socket | Chosen. The loop that takes the frame releases it, which replaced a barrier task through every loop for each MiB |
| Replies | Charge when queued | Not enough: 1,500 pages of 1 MiB wait at the commit gate first |
| | Reserve the largest page when the request arrives | Rejected: an idle long poll would hold 1.25 MiB |
| | Reserve once the page's entries are chosen, before their bodies are read | Chosen. Open calls have another pool, or a tenant's polls could leave no room for any of their answers |
| Compiled code | Evict and compile again | Not built: the catalog keeps every binary in memory on every node, so a deploy needs a limit anyway |
| | Refuse the deploy | Chosen. It assumes that no node has much less memory than the catalog's leader |

An event stream's buffer fell from 8 to 2 MiB. A consumer discards the pages that do not fit and reads them again, so a backlog now costs more reads; this is not measured.
Reading only as many lagging partitions as the buffer holds was reverted: five unavailable ones stalled all others.

`ExhaustionTest` repeats the attacks on nodes of 512 MiB. Its timers and empty outputs needed no pool, since [both are stored queues](stored-queue.md).

## Not done

- The capacities of the pools, instances and caches add up to more than the heap, so many tenants that fill all of them at once can still end a node.
- A frame that stalls keeps its charge until its connection closes, so 16 tenants that each stall 8 MiB pause every client of a 2 GiB node. It needs a timeout on a lack of progress.
- A deploy of a binary that is already loaded is charged again, and so can be refused at the share.
- The cost of the pools' locks at millions of messages per second is not measured.

## The soak

`pawl verify soak` with 100 tenants ended two of three 1 GiB nodes within 40 s, although each abuse passed its own test. Heap dumps gave the causes.

| Live bytes of a 682 MiB heap | Cause | Change |
|---|---|---|
| 345 MiB of outputs | The queues' budget only requested a flush, and stopped counting bytes when the flush began. Nothing waited for it | Leaders and followers wait while unflushed and flushing bytes exceed twice the budget |
| 64 MiB of frames, in a pool of 42 | A closed connection's timer kept its partial frame | The frame is dropped at the close |
| An exit with 560 MiB live | Each 8 MiB frame took a 16 MiB region | 4 MiB regions below a heap of 2 GiB |
| 26 MiB of run indexes, growing | One 1,000-byte key for each 8 KiB block | A block has at least 128 times its last key's length |
| In a second run, 147 MiB of modules beside 129 of instances | Each limit was kept, but their sum was too large | Both are smaller on a small heap |
| The rest | Queues, windows and the entry cache had fixed sizes | They follow the heap, and the instances' default leaves 256 MiB |

The limits still add up to more than a small heap. A tenant's first charge only has to fit, and executions hold up to 64 MiB each, so the soak is evidence and not a proof.
Waiting for a flush is not fair: it delays every tenant of the partition.

A conversion that a read started could also grow states and outputs past the quotas. Returning the unconverted instance instead failed `P3_ATOMIC_REPLACEMENT` in 7 of 100 seeds,
since a read after a deploy showed the old version. So such a read is refused. A reset or delete goes ahead without the conversion.

Seed 2 then ran for 5 minutes with 100 tenants, on one 12 GiB volume for all three nodes and a machine that other work kept at twice its cores. No node exited, but the soak **failed**:

- The hostile tenants filled the volume, and a full volume refuses every tenant, the honest one too. Refusing the largest tenants one reserve earlier is not built.
- One node had 1,029 MiB resident.
- The restart failed with `No space left on device`, because the launcher's own files were on that volume.
- The honest tenant's p99 was seconds, also in a 40 s run that filled nothing. That machine cannot separate its load from the wait for flushes.
