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

The limits still add up to more than a small heap. Executions hold up to 64 MiB each, so the soak is evidence and not a proof.

A conversion that a read started could also grow states and outputs past the quotas. Returning the unconverted instance instead failed `P3_ATOMIC_REPLACEMENT` in 7 of 100 seeds,
since a read after a deploy showed the old version. So such a read is refused. A reset or delete goes ahead without the conversion.

Seed 2 then ran for 5 minutes with 100 tenants, on one 12 GiB volume for all three nodes and a machine that other work kept at twice its cores. No node exited, but the soak **failed**:

- The hostile tenants filled the volume, and a full volume refuses every tenant, the honest one too.
- One node had 1,029 MiB resident.
- The restart failed with `No space left on device`, because the launcher's own files were on that volume.
- The honest tenant's p99 was seconds, also in a 40 s run that filled nothing. That machine cannot separate its load from the wait for flushes.

## Why the honest tenant waited

The guess was the wait for flushes. Runs on a file system in memory, which excludes the disk, still had a p99 of 1.3 to 1.7 s. The collector's log showed a full collection of 170 ms three times a second, which left 540 of 684 MiB.
All of these are single runs of about a minute, on a machine whose load average was 40 to 85 on 32 cores.

| Finding | Change |
|---|---|
| A guest memory of 17 pages was rounded up to 2 MiB and 8 bytes, and so took a 4 MiB region: 72 MiB for 18 executions | It grows by a quarter, or to the size that is needed |
| 108 MiB of the 1,070 resident were free blocks of the C library | A node with a small heap trims them every second |
| Each tenant could write 16 MB/s of large checkpoints on each loop, and nothing limited their sum | `CheckpointThrottle` lowers that rate for all while the loop is behind |
| A 1,000-byte key cost no fuel, nor did growing a state by 64 KiB of zeros | Both are charged |
| Every tenant waited for a flush | Light writers use a reserve beyond the budget |
| First charges could fill a pool to its last byte | Each leaves an eighth of its size free |

Together they gave 972 MiB resident, one full collection in 30 s, and a p99 of 0.6 s. They were not measured one by one.

That was not enough. On an idle VM with a real disk, the honest tenant's median was still 40 times its own; [the manual](../docs/guarantees.md#pawl-verify-soak) has the figures. The cause is not traced.
The suspects are the young collections, which still took about a fifth of the time; the frames that wait in order of arrival at a congested partition; and the handovers that the resulting stalls cause.

One rate for the sum was rejected, because the scheduler's first waiting tenant would take each refill. So was a fixed lower rate on small nodes, which would slow a heavy tenant that harms nobody.
The throttle acts only above both 4 MiB and 1/32 of the loop's memory per second, so that a failover does not slow an ordinary load.

## Borrowing

A hot key was refused at 1/240 of its tenant's quota.

| Option | Verdict |
|---|---|
| A fixed multiple of the share | Rejected: an even load would get that multiple of the quota |
| Exact: a lender gives up its share before the borrower gets it | Rejected: one key with dead letters could stop all of its tenant's partitions, and every partition would depend on the catalog |
| Lenders keep their shares, and the catalog's leader only sums the use | Chosen. Nothing that release 0.1.0 accepted is refused, and nothing is stored. The price is a total of up to twice the quota |

The catalog's leader polls every partition twice a second, even when none borrows. Carrying the requests in the nodes' reports would end that, and is not built.
The simulator's bound on a partition's backlog rose from 3 shares to the quota plus 2, since outputs now borrow.
