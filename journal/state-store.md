# State store: sorted runs instead of RocksDB

## Problem

State is written behind the WAL. Every 15 to 30 s a partition hands over all that changed: on `fleet`, nearly all of its 32,000 head rows, while 2 GB
of page rows per node stay cold. At 400,000 messages/s the disk was [the limit](first-tuning.md). The WAL explained 960 of over 2,000 bytes per message,
and we suspected that compactions rewrote the cold pages. A memtable also does nothing for us: a batch is already large, and already durable in the WAL.

## Design

Each batch becomes one sorted file. [docs/storage.md](../docs/storage.md) has the mechanisms. These alternatives were compared on paper only.

| Choice | Alternative, and why not |
|---|---|
| A merge drops the rows that *newer* runs hide, and leaves those runs alone | Merging the newest runs together. Its output is mostly the newest batch again, so four at a time amplifies by 1.3 |
| Garbage is estimated by probing newer Bloom filters with the index's keys | Counting it per write. That needs a read per row, or state that a restart loses. RocksDB's version saw only range deletions |
| Above 8 runs, merge the adjacent runs with the least skew | The cheapest pair. It evens out the sizes, and then each small batch rewrites a large run |
| One file per run, and free files are overwritten | Creating and deleting files, which takes the file system's journal and discards. Extents in shared files need an allocator and defragmentation |
| The manifest holds each index's checksum | A run id in each block. The chain of checksums also rejects a swapped or stale file, for nothing |
| A query opens the files that it reads | A descriptor per run: thousands per node. Opening is about 6% of the read threads' samples when every message misses the cache |
| `pread` through the page cache | `mmap`, whose page faults would delay safepoints; or a block cache of our own, which is more code and one more budget |

## The store alone

`StateStoreBenchmark DIR 32 28 1000000` with a 4 GiB heap: a million instances and 1.1 GiB of live rows. Each of 28 rounds rewrites 97% of the heads, and
the first 7 are not measured. Then it reopens the store, loads every instance and reads random ones. RocksDB had 512 MiB.
Commit fea6b8b is the last with RocksDB, and `-Dpawl.rocksdb.universal=true` selects universal compaction there.

Three alternating runs each. **Other work shared the 32-core VM (load 27 to 53),** so only large differences in time count.

| | RocksDB, leveled | RocksDB, universal | Runs |
|---|---|---|---|
| CPU µs per row written | 2.24, 2.67, 2.54 | 2.35, 2.84, 2.49 | 0.84, 0.96, 0.88 |
| Bytes written per row | 313, 292, 270 | 338, 322, 303 | 215, 216, 215 |
| Write amplification | 1.49, 1.39, 1.29 | 1.61, 1.53, 1.44 | 1.03, 1.03, 1.03 |
| MiB at the end | 3,354, 3,401, 2,708 | 4,077, 2,319, 2,436 | 1,794, 1,852, 1,809 |
| Reopen and load, s | 15.5, 23.5, 12.8 | 13.8, 20.5, 9.1 | 1.0, 1.4, 0.8 |
| CPU µs per random read | 27, 29, 27 | 34, 32, 41 | 9, 11, 9 |

RocksDB's sizes show compaction that was still owed. So one more run each took 48 rounds at 400,000 rows/s: 2.26, 2.34 and 0.83 µs per row, amplification
1.24, 1.38 and 1.03, and 2,627, 2,233 and 1,844 MiB.

Two guesses were wrong.

- **RocksDB amplifies less in a steady state than we thought,** 1.2 to 1.6 and not 2 to 3. Much of what it wrote in `fleet` runs was probably the compaction
  of the preload. Universal compaction did not help.
- **We aimed at 0.3 µs per row and got 0.85.** A profile at 1.5 million rows/s put 80% on the write threads, most of it in cache misses: a 7 MB batch is
  read in key order twice, to finish the sort and to copy the rows. Touching 32 rows ahead was added for that. Its gain was within the noise of the shared
  machine (1.08 to 1.10 µs before, 0.88 to 1.18 after, in short runs). Rows that arrive in key order would avoid the misses.

## The whole system

`bin/pawl bench --workload fleet --nodes 3 --rate 400000 --duration 30s --warm-up 5s --json` on an idle 32-core VM, alternating fea6b8b with 5f397d0, which
differ only in the store. Every run verified all 2 million instances.

| Store | Acknowledged/s | Ack p50, ms | Ack p99 of each 10 s, ms | Disk bytes per message | CPU µs per message | Resident GB |
|---|---|---|---|---|---|---|
| RocksDB | 290,491 | 7,991 | 8,438, 9,404, 9,699 | 1,854 | 16.9 | 29 |
| RocksDB | 283,014 | 3,826 | 2,925, 8,831, 9,511 | 1,699 | 13.8 | 34 |
| RocksDB | 357,131 | 3,899 | 3,289, 5,874, 7,025 | 1,598 | 12.6 | 34 |
| Runs | 400,000 | 6.5 | 959, 10.5, 9.5 | 1,195 | 16.7 | 21 |
| Runs | 400,000 | 6.2 | 601, 9.3, 8.6 | 1,192 | 16.4 | 21 |
| Runs | 400,000 | 602 | 983, 1,121, 46 | 1,171 | 15.3 | 25 |

- The offered rate is now held, with 400 bytes per message and replica. In the last run the VM's processors waited 288 s for the host's.
- CPU per message did not fall. The runs with RocksDB were overloaded, which makes larger and cheaper batches, so the two are not comparable.
- **The first 10 s are still slow.** They follow the preload, whose 6.5 GB are flushed at once, and writers do not pause while others are queued. That is a
  guess: the short warm-up may also matter. Pausing according to the WAL's commit latency is the next thing to try.
- Direct I/O, pausing and the reuse of files were not measured one by one.

With a tenth of the state in memory (`--nodes 1 --keys 1000000 --rate 100000 --set instance-memory-mib=100`, on the shared VM), the rate held with a p99 of 40 ms.
The files fitted in the page cache; reads from a cold disk were not measured. Profiles of that case showed read buffers as the largest source of garbage, and
the sampling of small runs as most of the merge threads' time. Buffers are now reused and a block is sampled at most once; neither change was timed.

## Checks

- `StateStoreModelTest` compares the store with a sorted map through restarts, failed fsyncs and damaged files. It found no bug in 50 more seeds, and failed for
  each of five planted ones: lost range tombstones, lost point tombstones, a missing block checksum, and reuse of a file that the manifest or a snapshot needs.
- Jazzer ran the run parser 78,000 times in 2 minutes and found nothing.
- Power loss, outside the tests: a writer on a loop-mounted ext4 image was suspended, the image was copied without its page cache, and the copy was mounted. In 19 such
  restarts each group was a prefix of its batches that included the last durable one. This does not reorder writes in the device's cache.
- A full disk, outside the tests: another file filled a tmpfs for 4 s. Writers waited and resumed, and all rows were right.
- A model-run review found that the timer of a commit that had already happened started the next one early, so a burst of requested syncs could sustain itself.

An existing test installed a snapshot whose keys were not in order, which RocksDB accepted. An install is now one run, so the interface requires the order.
