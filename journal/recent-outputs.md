# Outputs in blocks

## Problem

With an output for every message, 0.2.0 took 28 to 32 µs of server CPU per message and fell behind at 100,000 to 200,000/s, against 9 µs with no outputs. In a profile, the collector had 19% and the store's threads 23%.
Each replica kept an object, a body and two tree nodes per output, charged as about 320 bytes. One second of outputs then filled the budget of the queues, a 64th of the heap. So every output was flushed as three rows,
loaded again and deleted with three tombstones, and each of those flushes also wrote all dirty instances.

The floor is two copies per replica and one encoding for the reader, about 1 µs above a message without an output.

## Options

Each run has three nodes on 6 CPUs of a busy machine, 200,000 keys, 200,000 messages/s with 100-byte outputs, and a Java consumer that commits every second. The figures are single runs under a profiler, without the JIT's threads.

| Cumulative change | µs per message | Of that: store; collector | Disk bytes | Acknowledgement p99 |
|---|---|---|---|---|
| 0.2.0, which reached 124,000/s | 32.2 | 10.3; 7.3 | 1,638 | 11 s |
| Blocks per stream until the flush, whose rows a store thread writes | 19.0 | 6.4; 2.7 | 1,451 | 1.3 s |
| A loan from the instances' budget, and deletion by ranges | 15.4; 15.9 | 0.8 to 1.0; 0.1 to 0.2 | 890 | 99 to 344 ms |
| Later: turns that visit only active partitions, and [compressed inputs](compact-entries.md) | 11.6 | 0.3; 0.1 | 502 | 37 ms |
| For comparison, the third row's build with no outputs | 9.0 | 0.2; 0.0 | 528 | 23 ms |

We expected blocks alone to suffice. They did not: at 177 charged bytes each, 1.3 s of outputs still filled the budget, and a consumer that has once fallen behind stays on the slow path.
The loan and the ranges were not timed apart. In the third row's profile, appending takes 0.8 µs on all replicas together, and serving the reader 1.2 µs. The rest of the difference from the last row is turns that the consumer's reads cause, and bytes.

Alternating without a profiler, the final build took **10.3, 9.7 and 8.0 µs**, with a p99 of 35 to 87 ms. 0.2.0 took 22.0, 22.5 and 22.9, and fell behind by 2 to 7 s each time.
That load checks counts, not contents, and its payloads are all equal, so they compress unusually well. `pawl bench --workload emit` has random ones and checks every output, but was not timed. Nothing was timed on 32 cores.

| Rejected, on paper | Why |
|---|---|
| One sequence of blocks for the partition | One dead letter or unconsumed stream would pin every block |
| An index from sequences to streams | The queues are listed in the order of their last appends instead, so a reader of all streams merges only those with news |
| Blocks as rows of the store | It would make a long backlog several times cheaper. But rows must stay readable by 0.2.0 until cluster version 4, so both formats would remain, and a commit or an erasure inside a block would need a read on followers |
| A limit that shrinks as instances grow, instead of a loan | A stalled partition that held the memory would have blocked all others |

## Cost

The stored format is unchanged, so a backlog that outlasts a flush still takes three rows per output. Interleaved streams get no range deletions.
While outputs hold their loan, instances have up to a quarter less memory. The loan stops growing at three quarters of their limit, and a flush ends it once they exceed that limit.

924 lines of the engine were added, and 182 deleted.

## Checks

`RecentEntriesTest` compares both kinds of readers with a model through commits, erasures, restarts and unfinished flushes, and checks the charges. When a commit during a flush deleted no rows, the simulator failed seed 20 of the first 40.

Three checks changed. `BoundedWorkTest` expects the loan too. `MemoryBoundsTest` flushes before it measures the tables, since only stored outputs have queues. The test of the bound on unflushed deletions interleaves two streams, since ranges would never reach it.
