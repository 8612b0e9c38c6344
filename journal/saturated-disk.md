# A saturated disk, and the cost of extracts

## Problem

On a 32-core VM, release 0.2.0 acknowledged 5 million `zipf` messages/s in three runs. `aecfd814` met the limits at 3 million in two runs of three, and at 4 million in none.
Offered 5 million, its goodput was 2.7, 2.9 and 4.5 million. `fleet` collapsed: offered 1.5 million/s, it acknowledged 214,000, 159,000 and 633,000.

The third copy of inputs explains the first part. It raises `zipf` from 360 to about 460 bytes per message, and three writers of `dd` got 1.8 to 2.2 GB/s from that disk. Two defects explain more.

## Extracts read every segment

With 3,000 tenants, every segment has [light tenants](history-shares.md), so each is read back before its deletion. That had been measured only on a simulated disk.
The table has `fleet` with 300,000 keys, on 8 CPUs and a file system in memory, in one run each.

| Build | Reclaimers' µs per message | Bytes read per byte of WAL |
|---|---|---|
| Before | 2.8 to 3.1 | 1.5 to 1.7 |
| One parse per entry; no 8 KiB of merge tables per extract; a reused read buffer on a huge page | 1.6 | 1.2 |
| And the start of a frame is kept for the next read | Not timed | 1, by `SegmentFramesTest` |

Our first change only made reads larger, which still read a third of a segment twice once frames had 1 MiB.

**The read itself remains,** and nearly doubles the disk traffic of such a load once the history is full. One thread does it, so from about 300 MB/s the WAL outgrows `history-mib` until the load falls or the volume runs low.
Splitting each entry as it is written, into a file beside its segment, would avoid the read. That needs a guess of who will be light when the segment expires, and the read as a fallback. It was not built.

## The WAL starved the flushes

A saturated disk divides its bandwidth by the bytes in flight. The WAL had 8 MiB, and the store 512 KiB, with pauses for the WAL's sake. So under overload no flush finished in time, no segment was recycled,
and the log grew without a bound, into new blocks, which [such disks write slowly](merge-pause.md#why-syncs-became-slow-under-load).

While the log is overdue, the WAL now has one frame in flight, and the store does not pause. At first that meant a sixteenth over its window. We emulated one queue of 400 MB/s for three nodes, with a scratch change of `LocalFile`, and `log-mib=448`.
`zipf` was offered 1.3 million/s for 25 s, in one run each.

| Build | A node's largest WAL | New files after the first 5 s | Goodput |
|---|---|---|---|
| Before | 1,446 MB | 1,680 MB | 959,000/s |
| After | 678 MB | 144 MB | 873,000/s |

The emulation has no penalty for new blocks, so it shows only the price: flushes are paid when they are due.

On a 32-core VM with a slow disk, `zipf` offered 7 million/s had a goodput of 3.05 and 2.51 million with the rule, and 2.25 and 2.47 without. But `fleet` at 400,000/s had a p99 of 1.2 and 2.8 s just after its preload,
with syncs of 70 to 180 ms. One frame per such sync is less than that load needs, so the rule probably made seconds of a burst that the log could have absorbed. We did not run that without the rule.
**It now applies from three times the window,** and only bounds the log.

We also tried the same rule for late extracts. `fleet`'s WAL then grew by 26 MB/s instead of 110, but its rate fell from about 400,000/s to 240,000. Late extracts cost only free space, so they stay deferred.

## A test that this moved

Seed 47 of `CrashConsistencyTest` then hung. Its node had stopped while the disk had 9 KB free, and nothing ever freed it. The next boot began a relocation, which waited for space like any write, with a read of history behind it.
The test now ends that shortage as it does any other. Relocations were not made to wait for room, because one that fits may be what frees the volume.
