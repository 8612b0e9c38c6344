# Large states that are rewritten

## Problem

`rewrite` should hold 200,000 messages/s with 4.5 KB of disk writes each. The WAL alone takes 3.9 KB. At 100,000/s we measured 7.3 KB, and the nodes **read** more than they wrote, which no
figure had shown. Merges took 15% of the CPU. To drop a dead row they read its value, and then the block of the newer run that hides it.

## First attempt: cheaper merges

`pawl bench --workload rewrite --rate 100000 --duration 40s --warm-up 10s --seed 1`, one run each on a shared machine, so only the bytes count.

| Cumulative change | Written per message, bytes | Read by one node in 15 s, GB |
|---|---|---|
| Before | 7,304; 7,312 in another run | 4.24 |
| Runs that are nearly all garbage are merged first | 6,957 | 4.32 |
| Key blocks | 7,204 | 0.56 |

The old policy also merged a run that was only a third garbage, although the next flush would overwrite the rest. In `MergePolicyTest`'s rotation, merges wrote 15% of the flushed bytes,
and now write under 2%.

Key blocks repeat a run's keys without the values, if that adds at most 1/16. Keeping all keys of large rows in the index would need no reads, but would take over 4% of the store in heap.

### At 200,000/s: no gain shown

`pawl bench --workload rewrite --rate 200000 --warm-up 15s --duration 20s --seed 1`, alternating on a 32-core VM that ran nothing else. Every run verified, and every run was overloaded.

| | Goodput, thousand/s | Server µs | Written per message, bytes | Acknowledgement p99, s |
|---|---|---|---|---|
| Before | 168, 115, 199 | 118, 63, 65 | 7,357, 5,447, 6,800 | 20, 16, 9 |
| Both changes | 114, 162, 115 | 91, 63, 74 | 7,711, 6,014, 5,844 | 19, 11, 17 |

The medians are worse, and inside the old ranges. The nodes used 7 to 20 of 32 cores, so the likely limit is the disk's write bandwidth, which we did not confirm. The changes stay for
the reads that they save. They should be timed again at a rate that the disk holds.

## References to the log

Cheaper merges leave the flush, which writes every rewritten state a second time. We first rejected references, because the log held only XOR deltas, and because a key's value lives for 3.3 GB of WAL while a local
cluster's log has 1.75 GiB. Both can change. The options were compared on paper.

| Option | Verdict |
|---|---|
| Flush once a minute | Needs a log of over 20 GiB per node, of which a restart applies 8 GB |
| Rows of the state store that point into WAL segments | Reads, merges, snapshots, damage and erasure would all need to know of them, and segments would need their own garbage collection |
| **The partition refers to entries that it has not released** | Chosen. The WAL already keeps, relocates and expires such entries. The instance stays in memory, so only a load follows a reference |

A checkpoint holds the whole new state if its delta would be 7/8 as large (`FullState`). A flush lists such instances with their entries (`LoggedStates`), and releases the log only up to the oldest.

`pawl bench --workload rewrite --rate 100000 --duration 60s --warm-up 40s`, on a shared machine, so only the bytes count. Every run verified.

| Bytes written per message | Seed 11 | Seed 12 |
|---|---|---|
| Before | 6,059 | 7,854 |
| References; the log grows by twice their size | 4,257 | 5,233 |
| **By three times their size** | 4,038 | 4,518; 4,468 in a run that reached only 93,000/s |

Our first run, of 150 s with seed 1 and twice the size, gave 4,314, and we wrongly took that as enough. The log's length follows the referenced bytes, which follow the log's length, and at a factor of two
that loop barely grows. With seed 12 the WAL alone takes about 4,050 bytes, so the target of 4,500 is only just reached, or just missed.

**200,000/s is not shown.** One run at that rate, on a machine with a load average above 100, was overloaded: 162,000/s and 5,078 bytes. It failed verification, since 16 sends timed out with an unknown outcome; no state or output differed.

### Costs

- A node with 2 GiB of rewritten states keeps 7.8 GiB of WAL instead of 2, beside their stale rows.
- A restart reads the log back to the oldest reference. With 400,000 keys and a factor of two, three killed nodes were normal again after 13 s on the shared machine, and that run verified, after a wiped disk too.
- A replay cannot undo a whole state, so without the instance's creation it starts after the oldest one.
- Keys of `rewrite` report in a fixed rotation, which suits this best. With random intervals, more states outlive the log. That was not measured.

### What went wrong

- A snapshot needs a flush without references, and a leader cannot flush uncommitted changes. If their commit needs the follower that waits for the snapshot, nothing moves. The leader now rebuilds its state machine from committed entries.
- The simulator found a queued load that read an instance's row after that instance had been flushed as a reference, and idle partitions that never replaced their references.
- A model-run review found that a requested flush was ignored while a periodic one was due, so a backup's cut could hold references.
