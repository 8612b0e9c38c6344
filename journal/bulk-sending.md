# Sending in bulk

Each message took the producer's lock and read the clock, and the benchmark read the clock again at its completion. Each generator thread slept
for 200 µs at a time, and a wake-up costs about 32 µs on a shared VM. A producer that sent to all 63 partitions made a frame for each every 2 ms.
The goal is 0.3 to 0.7 µs of client CPU per message at 6.4 million messages/s.

| Change | The alternative, and why it was not built |
|---|---|
| `SendBuffer` copies 64 messages, hashes them outside the lock, and prefetches their chains | Keeping references saves a copy, but a reused `Message` would silently send wrong bytes |
| `SendCallback.onBatchEnd` lets completions share a clock reading that follows them | A reading that precedes them understates latency |
| The linger rises from 2 to 4 ms with the number of partitions in use | Merging the frames of one process's producers helps only a benchmark |
| A generator thread sleeps 1 ms from 50,000 messages/s on | Latency counts from the intended send time, so this adds up to 1 ms |
| The benchmark pre-touches 1 GiB of heap, and records its warm-up in a discarded recorder | |

A single send and a buffered one share `Sender.admit`. The gain is unmeasured, for each change and for all together.

## Not built

- The Kafka source does not use `SendBuffer`. `SendTracker` updates an atomic counter per completion, which `onBatchEnd` could share.
- **Credits.** Limit a producer's unanswered bytes per partition to its acknowledged rate times a target delay. The partition must answer a frame whose
  messages all wait in a tenant's queue with an empty result, or one stalled tenant would hold the credit of all others.

## Batches by size class

When every producer sent to every partition, the client's collector paused for 25 to 70 ms about once a second, and the p99 at 4 million messages/s was 61 to 141 ms. Growing batches were 70% of its allocation.
Each pooled batch eventually served the busiest partition and kept that size, so the pool of 32 MiB held too few. Under a backlog this fed itself: a pause filled the buffer, and its answers overflowed the pool.

| Option | Heap after 25 s with a backlog, in single runs on a busy machine |
|---|---|
| The smallest pooled batch that fits, or else any | 4.3 GB and rising, with pauses of 300 ms in which the heap grew |
| And a pool of twice the producer's buffer | Over 2.8 GB: small batches still grew |
| **Only batches of about the expected size; a large one is closed instead of grown; a pool as large as the buffer** | 1.7 GB |

The pool shrinks to 32 MiB after an idle second. The benchmark's initial heap is now 2.5% of the machine's memory; the peer's generator has 5%.
