# Large states that are rewritten

## Problem

`rewrite` should hold 200,000 messages/s with 4.5 KB of disk writes each. The WAL alone takes 3.9 KB. At 100,000/s we measured 7.3 KB, and the nodes **read** more than they wrote, which no
figure had shown. Merges took 15% of the CPU. To drop a dead row they read its value, and then the block of the newer run that hides it.

## Not built: references into the WAL

The plan was to store a reference to a large value that the WAL already holds. It fails for two reasons.

- The WAL holds no values. It holds their XOR with the previous version, which replay needs to go backward. Logging the value as well would double the WAL, and logging only
  the value needs another kind of history.
- A live value must be copied before its segment leaves the log. At 200,000/s a node logs 260 MB/s, and a key is rewritten every 12.5 s, so a value lives for 3.3 GB of WAL. A local
  cluster's log has 2.3 GiB, and so every value would be copied.

By the same arithmetic, 4.5 KB needs about a minute between flushes, which is a log of over 20 GiB. **The target is missed.**

## Built

`pawl bench --workload rewrite --rate 100000 --duration 40s --warm-up 10s --seed 1`, one run each on a shared machine, so only the bytes count.

| Cumulative change | Written per message, bytes | Read by one node in 15 s, GB |
|---|---|---|
| Before | 7,304; 7,312 in another run | 4.24 |
| Runs that are nearly all garbage are merged first | 6,957 | 4.32 |
| Key blocks | 7,204 | 0.56 |

The old policy also merged a run that was only a third garbage, although the next flush would overwrite the rest. In `MergePolicyTest`'s rotation, merges wrote 15% of the flushed bytes,
and now write under 2%.

Key blocks repeat a run's keys without the values, if that adds at most 1/16. Keeping all keys of large rows in the index would need no reads, but would take over 4% of the store in heap.

## At 200,000/s: no gain shown

`pawl bench --workload rewrite --rate 200000 --warm-up 15s --duration 20s --seed 1`, alternating on a 32-core VM that ran nothing else. Every run verified, and every run was overloaded.

| | Goodput, thousand/s | Server µs | Written per message, bytes | Acknowledgement p99, s |
|---|---|---|---|---|
| Before | 168, 115, 199 | 118, 63, 65 | 7,357, 5,447, 6,800 | 20, 16, 9 |
| Both changes | 114, 162, 115 | 91, 63, 74 | 7,711, 6,014, 5,844 | 19, 11, 17 |

The medians are worse, and inside the old ranges. The nodes used 7 to 20 of 32 cores, so the likely limit is the disk's write bandwidth, which we did not confirm. The changes stay for
the reads that they save. They should be timed again at a rate that the disk holds.
