# First tuning of the fleet workload

## Problem

The [baseline](baseline.md) fell seconds behind at 400,000 messages/s with 2 million instances, while most cores were idle.

## What the profiles showed

These were taken while other work loaded the machine, so they rank causes and prove no gain.

- **The disk is the limit.** The WAL needs about 385 MB/s for three replicas. RocksDB wrote as much again or more, and the virtual disk delivered between
  0.4 and 2 GB/s from one 5 s interval to the next. The slow intervals had high I/O wait and idle cores.
- **Collections paused for 40 to 70 ms,** often with more system than user time: the heap kept growing into pages that had never been touched.
- **The loops wait for memory.** The key comparison, which is the first read of an instance, had 14% of the Java samples, and the source mark lookup 6%.
  The interpreter had only 11%, against a guess that it would dominate.
- Checking the clock's trust for every message took about 4%.
- With 240 partitions a SEND frame held about 8 messages.

## Changes

| Change | Seen in a profile afterwards |
|---|---|
| Check the clock's trust once per entry | Gone from the top of the profile |
| Prefetch a batch's marks and instances | Key comparison 2%, mark lookup 2%, the prefetch itself 7% |
| Fixed heap and young generation | Pauses of 8 to 29 ms, every 2.3 s instead of every second |
| 63 partitions on three local nodes, and a flush threshold of 256 MiB | Not isolated. Each flush now collects four times more instances on its loop |
| Direct I/O for RocksDB's flushes and compactions | Not isolated |

**No change was timed by itself.** Together, at 61dadcf, alternating with the baseline's three runs, with the same command and VM:

| Run | Acknowledged/s | CPU µs per message | Ack p50 / p99 | Disk bytes per message | Resident |
|---|---|---|---|---|---|
| 1 | 392,945 | 21.2 | 2.3 s / 7.0 s | 1,537 | 36 GB |
| 2 | 400,000 | 20.5 | 575 ms / 2.5 s | 2,251 | 35 GB |
| 3 | 390,919 | 21.4 | 10 ms / 663 ms | 2,280 | 36 GB |

The medians went from 248,379 to 392,945 messages/s and from 25.6 to 21.2 µs, both outside the baseline's range. Latency is still far from its limit.

## Tried and not kept

**Universal compaction.** Every memtable flush spans the whole key space, so a leveled compaction probably rewrites all 2 GB of a node's state, though most of it is
pages of large states that never change. One 20 s run with universal compaction wrote 2,286 bytes per message, no fewer. That run was too short to tell:
it mostly measures the flush and first merge of the preload. Universal compaction also needs up to twice the space, so it was not adopted on that evidence.

## What to try next, in order

1. Stop rewriting cold pages. A 60 s run still writes 2,066 bytes per message, of which the WAL explains about 960. Candidates: universal compaction judged on a
   10 minute run, a column family for pages, or a log-structured store of our own.
2. Give the WAL's writes priority over compaction.
3. Collect a flush in slices, or in a form that needs no sorting and copying afterwards. It blocks its loop for the whole partition.
4. A head row holds the first 1 KiB of a large state, so a 32-byte change rewrites 1 KiB.
5. Run one module's messages together: a callback takes about 1.1 µs with its code in the cache, and 1.9 µs without.
