# Pausing merges, and the size of a local cluster's log

## Problem

At 4 million `zipf` messages/s, a local cluster's log lasts about 3 s, so each partition flushes half of its rows that often. Each flush left a third of the runs as garbage, which started a merge at once:
the disk read 270 MB/s, and merges wrote what the next flush would replace.

## Decision

After a merge of 1 MiB or more, garbage alone starts no other for 15 s. More than 8 runs, or a lack of space, still does. A larger threshold of garbage would have kept the garbage of idle groups for ever.

The timer showed a defect: the store counted delayed tasks as a backlog, and then did not yield the disk to the WAL.

**The gain is small, and was not isolated.** At that rate a group reaches 9 runs within the pause, so merges still read about 270 MB/s and take 0.5 cores. They write less: with this change and merged deltas,
the disk wrote 1.44 to 1.49 GB/s at 4 million messages/s, against 1.77 to 1.81 before, on different VMs. Merged deltas explain about 0.28 of that difference.

## Why syncs became slow under load

Earlier runs saw sync p99s of 90 to 229 ms on some VMs and not on others. The device's counters show the cause outside the VM: on such a host, after about 7 GB of distinct blocks in a short time,
a write takes 8 to 12 ms instead of 1 to 2, and the disk gives 0.5 to 0.8 GB/s. Rewriting fewer blocks stays fast. On one such VM, in consecutive runs of `pawl bench --workload zipf`:

| WAL of all nodes | Disk, GB/s | 3 million/s | Goodput at 6 million/s |
|---|---|---|---|
| 9 GiB | 0.5 to 0.8, and 1.6 for 8 s | p99 2.8 s | 1,985,000 |
| 3 GiB | 1.1 to 1.9 | p99 41 ms | 4,790,000 |

With 3 GiB, flushes are twice as frequent, and a follower that lags by 2 s needs a snapshot. A local cluster now keeps 6 GiB, of which the log has 7/8. On a faster host, 6 and 4.1 GiB did not differ.
This suits such VMs, and changes nothing for a cluster of separate machines.

## Letting runs expire: reverted

Merges still read as much as flushes wrote, and took 9% of a cluster's CPU. There were three causes, and the first two fixes hid the third.

| Cause | Change | Reads at 4 million `zipf` messages/s |
|---|---|---|
| | Before | 200 to 290 MB/s |
| Rows of 290 bytes just missed the threshold for key blocks, so a merge read the values of all newer runs | Key blocks may take an eighth of a run | 200 to 210 MB/s |
| The ninth run started a wide merge, and the pause ended after 15 s | The two oldest runs are merged if they are nearly all garbage, and three large flushes extend the pause | 190 to 210 MB/s |
| Merges that dropped garbage wrote under 1 MiB, and so never started a pause | Three large flushes start one too | 4 to 50 MB/s |

Comparing keys still takes up to half a core at 5 million messages/s, so the gain is in disk traffic, not CPU.
The price is space: a group that rewrites most of its rows at least every 5 s keeps up to nine copies of them. **We overlooked that this doubles the blocks in use,** which the section above warns of.
Alternating runs of `zipf`, offered 4.5 million messages/s:

| VM | Build | Million messages/s | Server µs | Sync p99, ms |
|---|---|---|---|---|
| Slow disk | `9367ff95`, which merges | 2.87, 3.74, 4.50 | 4.74, 4.27, 4.05 | 74, 21, 15 |
| | `b817df18`, whose runs expire | **2.47, 2.20, 3.22** | 4.67, 4.13, 3.41 | 115, 90, 131 in the runs that followed each |
| Fast disk | `7fbf6114`, whose runs expire | 4.50 each | 3.50, 2.85, 2.99 | 14 in the first |
| | `44beb824`, which merges | 4.50 each | 3.41, 3.09, 2.99 | 18, 12, 12 |

It gains nothing on the fast disk, so `44beb824` reverts the second and third change (`8271f531`, `ffd37bb6`). That they caused the loss on the slow disk is likely but not proved:
those builds differ in much else, and the reverted one has not met such a VM.
