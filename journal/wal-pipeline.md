# Pipelining the WAL

## Problem

At 4.4 million messages/s the WAL's writers were [busy for over 90% of the time](disk-bandwidth.md#what-is-left), with one write in flight. Each new segment
made a commit wait for two more fsyncs. At moderate load, a commit started as soon as the last one ended, and each woke every loop.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who writes a frame | The writer thread below 512 KiB, and a pool from there. Frames grow when the disk is the limit, so overlap needs no controller | Always a pool: a wake-up more in each idle commit |
| Handles | One per frame | One per segment. Linux reports a failed write-back once per open file, so one frame's fsync could consume another's error. The simulator now models that |
| Discarded frames | Each start moves to a new segment | Zeroing them. After a failed fsync, the zeros may be only in the page cache, where the next recovery sees nothing to zero |
| Naming a segment | In advance, after its header is durable. Its first frame waits for the previous segment's last | Frames of two segments in flight, which recovery would have to follow. A name without a header: damage would look like an unused file |
| Commit interval | In proportion to the write rate, 4 ms from 8 MiB/s, and none after a commit of one record | A limit on commits per second, which slows a single waiting client |
| Slowing the store | While commits take over 5 ms and twice their long-run mean | A fixed threshold, which would starve flushes on a slow disk |

## Mistakes

`CrashConsistencyTest` failed 8 of 100 seeds on the first version. A segment's second frame, submitted while its first was in flight, carried the *previous*
segment's confirmed offset, so a power loss looked like damage. And a start on a full disk blocked reads behind its new segment, which is now started on demand.

## Measurement: no gain shown

`pawl bench --workload zipf --rate 2500000 --warm-up 10s --duration 10s`, alternating on a quiet 32-core VM. Every run verified, and none met the limits.

| Commit | Goodput, million/s | Server µs | Disk bytes per message | Sync p99, ms |
|---|---|---|---|---|
| `35ac302`, before | 2.04, 1.92, 2.58 | 6.46, 5.18, 5.96 | 742, 584, 729 | 37, 27, 33 |
| `48eb84f`, with overlap, pacing and prepared segments | 2.06, 2.37, 2.46 | 5.39, 6.70, 6.22 | 653, 743, 741 | 82, 90, 90 |

Both were overloaded. The likely limit is that VM's disk, at about 1.2 GB/s of new blocks, where more frames in flight only queue; I did not confirm that
with the device's counters. A sync's time now includes its wait for earlier frames. Unmeasured: a disk with headroom, each of the three changes
by itself, CPU at 400,000 messages/s, and the slowing of the store.

## Tests

`PipelinedWalTest` has a case for each counterexample of the recovery model. Each fault below was planted by itself, and run against that test and `CrashConsistencyTest`.

| Planted fault | Failing cases of 111 |
|---|---|
| No fsync of a frame; of a prepared header; at recovery | 108; 104; 83 |
| No directory sync for a prepared name; for a recycled segment | 104; 1 |
| No directory sync between deletions of prepared segments | 0, so `WalDirectoryTest` was added |
| Confirmation out of order; any later frame means damage; never damage | 3; 20; 2 |

Later, each of the storage's 21 syncs was removed by itself. Four removals failed no test: the one above, that of the format marker's directory, and the two `force` calls below the
simulated disk. `NodeDirectoryTest` and `LocalSyncTest`, which watches the JDK's `FileForce` events, now cover them, and each of the 21 fails a test.
