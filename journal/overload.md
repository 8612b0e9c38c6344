# Overload

## Problem

Offered more than it could commit, a partition filled its window of 4 MiB. Each later message was then copied to its tenant's queue, survived collections there, and ran without prefetching.
At 16 MiB the queue refused messages, every later message of that source was refused as out of order, and the producer resent them one by one. So a backlog lowered the rate that had to drain it.

## Options

| Option | Outcome |
|---|---|
| Credits in the producer: unanswered bytes up to its rate times a target delay | Not built. A throttled tenant's frames would hold the credit of all tenants of a gateway, unless the protocol gained an empty answer. Every client would need it, and a thousand producers at their minimum credit still overflow the queue |
| Holding whole frames inside the engine | Not built. It avoids the copies, but still has to refuse at its bound |
| **Leaving a congested partition's frames in the intake queue** | Chosen. A connection's window of 8 MiB is then the credit, and TCP carries it to any client |

The price is that one partition can stop a connection. So this applies only while the partition still commits: after 1 s without a commit, its messages take the old path.
Congestion is defined by the age of the oldest uncommitted entry, not by bytes, since the partition of the busiest key needs five times the bytes of the others at the same latency.

## Results

`pawl bench --workload zipf --trial-rates 1000000,2000000,4000000,5000000 --rate 10000000 --warm-up 2s --duration 6s`, one run each, on a 32-core VM whose disk gave only 0.6 to 0.9 GB/s.
The first row also lacks [merged deltas](message-chunks.md#merged-deltas) and the [pause of merges](merge-pause.md), so the goodput is not this change's own gain. The other columns mostly are.

| | Goodput | Commit stage p99 | Cores in the client's collector | Resident, all nodes |
|---|---|---|---|---|
| Before | 1,414,000 | 1,966 ms | 0.98 | 10.3 GiB |
| After | 1,965,000 | 229 ms | Under 0.1 | 7.6 GiB |

## Left

After a stall of over 1 s, a tenant's queue stays in use until the overload ends, since new messages must follow the queued ones.
