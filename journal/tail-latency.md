# Tail latency and collapse under load

## Problem

With CPU to spare, runs at 1 to 2 million messages/s had a p99 of several seconds, and runs at 400,000 had windows of 45 ms. We logged every turn and WAL commit
over 7 ms, beside the collector's log and the block device's counters. Each finding below is from single runs.

## Causes

| Cause | Evidence | Remedy |
|---|---|---|
| **Page faults inside collections.** The VM maps untouched memory at 0.26 GB/s per thread | Pauses that copied 200 MB took 190 to 380 ms, and 25 ms when the target regions had been used before. A pause makes followers lag, which fills the entry caches, which makes the next pause longer | The heap is pre-touched, and the young generation may shrink to a quarter. Pauses are 3 ms in a steady state and up to 40 ms under overload. A 14 GiB heap takes 7 s longer to start, so `cluster up` does not do it |
| **Catch-up read three times what it needed.** A leader read a lagging follower's entries through the page cache, with 8 MiB of read-ahead over all groups' records | Under overload the disk read 700 MB/s, as much as it wrote | Records of 12 KiB or more, which only a busy node writes, are read alone with direct I/O. Small records still use read-ahead, which a restart needs. Dropping only our own 256 KiB prefetch changed nothing |
| **Deleting WAL segments stalls commits** on a file system that discards freed blocks | Commits of 20 to 60 ms in exactly the seconds with discards. The volume had 74 of 252 GB free, so the rule "keep a fifth free" made three nodes delete and allocate segments in turn | That headroom is at most 16 GiB, and segments are recycled again |
| **A flush's cut blocked its loop** | 5 to 15 ms for 32,000 instances, by the profile | [Slices](hot-path.md) |
| **Unbounded flushes.** After the preload, every partition copied its instances into a batch at once: up to the memory budget again | By reading, after runs with a 6 GiB heap had a p99 of 1 to 3 s for 20 s after the preload | `FlushQueue`: one group of a loop collects at a time, and none begins while 4 MiB wait for the store. Its own gain was not measured |
| **The disk itself** | Below | None at the time; later, [huge pages](disk-bandwidth.md) |

The profiles of the first hour were taken on 12 cores by mistake, which made `zipf` seem to stop at 1.8 million messages/s on tmpfs.

## The disk

Three writers, each with a write and an `fdatasync` in turn, on an idle VM; the range of six runs of 1.5 s on files that were written before:

| Write | Direct: MB/s, CPU per commit | Buffered: MB/s, CPU per commit |
|---|---|---|
| 16 KiB | 151 to 178, 56 to 90 µs | |
| 128 KiB | 1,011 to 1,165, 61 to 75 µs | 470 to 1,109, 98 to 504 µs |
| 1 MiB | 2,497 to 3,596, 109 to 132 µs | 1,053 to 2,974, 240 to 1,907 µs |

So the WAL keeps direct writes. But the disk is shared with the host's other tenants. An hour later, a VM of the same kind sustained 960 MB/s on new blocks and
1,100 to 1,340 MB/s on old ones, with 1 MiB writes, and about 700 MB/s under Pawl's mix. `zipf` writes 630 bytes per message and `fleet` 1,170, so that disk carries
1.1 and 0.6 million messages/s, whatever the CPU does. The same build runs at 3 and 1.5 million on tmpfs.

## Thirty minutes

`bin/pawl bench --workload fleet --nodes 3 --rate 400000 --duration 30m` at c0ee5e6, on the VM with the slower disk: 720 million messages verified, p50 6.2 ms,
p99 781 ms, 19.2 µs and 1,040 disk bytes per message. Resident memory went from 14,813 to 14,825 MiB per node, and disk use stayed between 28,450 and 28,700 MiB.
Sixty of 180 windows missed the limits. The worst had a p99 of 4.7, 3.1, 2.3 and 1.6 s; about a third were under 15 ms. The slow windows follow no period. We suspect
the shared disk, but did not record its latency in this run. A few short builds ran on four other cores meanwhile.

## Faults

`bin/pawl bench --rate 400000 --warm-up 25s --duration 24s --fault FAULT` at d1a56a3, on the same VM. The fault lasts from second 8 to 16. All verified.

| Fault | p99 before, during, ms | Longest stall by 10 s window, ms |
|---|---|---|
| `kill` | 64, 6,361 | 134, 7,664, 4,854 |
| `pause` | 7.8, 844 | 1,121, 147, 81 |
| `slow-replica` | 7.7, 116 | 128, 152, 36 |
| `hostile-tenant` | 10.4, 9.4 | 25, 38, 18 |

The kill itself costs 134 ms. The long stall begins with the restart and lasts as long as pre-touching a heap, so mapping 14 GiB seems to stall the whole VM's disk.
One run with `--set pretouch-heap=false` had stalls of 154, 664 and 105 ms by window. A 26 s build on this machine overlapped the first run, so that comparison is not clean.

## Ten minutes without the disk

`zipf` at 2,500,000 messages/s on tmpfs, at d1a56a3: 4.4 µs, p50 10.1 ms, p99 15.2 ms, a longest stall of 103 ms, and all 60 windows within the limits. Flushes, merges,
segment rolls and collections all run there too, which points to the disk as the cause of the slow windows above.
