# The new data path on separate machines

## Setup

Servers and clients are VMs with 4 cores (AMD EPYC, family 26) and 16 GiB. Each cluster has six servers in three zones, with TLS, 240 partitions and 8 GiB data volumes, and two clients.
The round trip is 3 ms, through a user-space tunnel that takes about 0.6 of a server's cores. Steal time differs by VM and by the minute, and processors by up to 40%.

```sh
pawl cluster init --output fleet --set log-mib=2560 --set history-mib=2560 --node HOST:7400@ZONE ...
pawl bench --data-dir fleet --warm-up 20s --duration 160s --client-count 2 --client-index N --coordinator HOST:7300
```

Every run below is `fleet` at 400,000 messages/s on 2 million instances, verified all states and outputs, and had no refusal. [Rolling restarts](rolling-restart.md) have their own entry.

## Ten minutes with one machine off

One run, with `--warm-up 30s --duration 10m`. One server was cut off and lost power at second 93, and stayed off. The build had changes 1 to 6 of the [rolling restarts](rolling-restart.md).

| | 0.1.0 | Now |
|---|---|---|
| Acknowledgement p50, p99; output p99, in ms | 30, 134; 190 | 25, 57; 131 |
| Windows outside the fault that meet the limits | 0 of 59 | **47 of 59** |
| p99 of the fault's window and the next four, ms | 779, 86, 407, 438, 208 | 651, 52, 52, 49, 50 |
| Longest stall at the fault, and in the repair, ms | 1,573; 804 | 1,330; 136 |

**The limits are missed.** Four windows had a p99 of 50 to 53 ms. The other eight had 57 to 237 ms, and in each of those a server lost at least 32% of its time to other guests. Tenants' p99s cover the whole run, so 2,885 of 3,000 missed too.
Such steal time lasted 10 to 30 s and moved between machines, which is too short for `LateNodes`.

## A paused owner

On each of two clusters, one node got SIGSTOP at second 12 of 60, and SIGCONT 20 s later. The longest stalls were 1,299 and 1,279 ms. In the window in which it woke with its old terms, they were 140 and 131 ms.

## From 6 to 12 nodes and back

| Run | Growing | Shrinking | Longest stall, ms | p99 of the windows, ms | Highest steal time |
|---|---|---|---|---|---|
| 1: by a mistake in our script, the removal began when half of the replicas had moved | 26 s | 29 s | 204 during the moves, 256 after them | 45 to 100 | 51% |
| 2 | 65 s | 45 s | 309 growing, 238 shrinking | 46 to 97 | 49% |

Release 0.1.0 had 413 and 418 ms at half this rate. The 309 ms were not traced.

## A start under load

Each run begins with a preload at the highest rate, about 10 s after the nodes have started. In 12 starts no leader was lost to a timeout, where 0.1.0 lost 34. But each start had 36 to 147 handovers that a leader began itself,
because its loop stalled repeatedly or its disk was slow. Creating 1.2 GB of instances per node in 10 s causes long collections, so **"no unplanned leader change" is met only for elections.**

## Sixty machines

One run at ee5afc00, with four clients and `--warm-up 50s --duration 60s`. A message cost **57 µs**, against 119 in 0.1.0 and a goal of 40. The windows' p99 were 53, 70, 75, 86, 54 and 50 ms, and the longest stall was 618 ms.
In each window, some server lost 39 to 61% of its time to other guests.

The nodes used 0.28 to 0.57 cores. We suspect two causes, and tested neither. The C2 compiler still took up to 0.1 cores on the three nodes that we looked at, until about 70 s after the preload. And 22 nodes used 0.4 cores
or more, which is too much for `CpuPlan` to put their threads on one CPU. That step saves CPU time itself, so its threshold may be too low.

## Removing many tenants

A watchdog on the loops found turns of up to 206 ms while the benchmark removed its 3,000 tenants. Most samples were in `SourceMarks.dropStream`, which rebuilt a partition's table for each stream. It now removes the marks in place. The effect on other tenants was not measured.
