# Getting more from the disk, and the limits behind it

## Problem

On tmpfs, `zipf` held 2.5 million messages/s. On disk it fell to 0.75 million under overload, and no rate held the latency limits for 10 minutes. `fio`, with three
writers that each alternate a direct write of 1 MiB and `fdatasync`, gave 1.2 GB/s with dips to 0.55. [We had concluded](tail-latency.md) that this was the disk's limit, and that
only fewer bytes could help. **That was wrong.**

The figures here are single runs on a 32-core VM. [Measurements](measurements-2.md) has each change's own gain, from alternating runs.

## Huge pages

The block device counted three requests for each such write, besides its flush, and its queue allows 254 segments per request. A buffer on 4 KiB pages is one
segment per page. A probe in C, on 24 GiB of files that had been written before, two runs of 3 s:

| Writers | Write | Sync | 4 KiB pages, GB/s | 2 MiB pages, GB/s |
|---|---|---|---|---|
| 3 | 256 KiB | `fdatasync` | 1.3, 1.5 | 1.6, 1.8 |
| 3 | 1 MiB | `fdatasync` | 1.5, 1.6 | 2.5, 3.0 |
| 3 | 1 MiB | `O_DSYNC` | | 2.5, 2.3 |
| 3 | 1 MiB | None | | 3.7, 4.4 |
| 3 | 4 MiB | `fdatasync` | | 3.4, 4.4 |
| 12 | 1 MiB | `fdatasync` | | 4.9, 5.3 |

`WriteBuffers` now puts the WAL's and the store's buffers on huge pages. With that alone, `zipf` ran at 2.5 million/s on disk with a p99 of 25 ms. On another VM, whose disk gave
2.6 GB/s from small pages, alternating runs showed no gain, so it depends on the host.

Over 70 s, the second row gave 1.4 to 2.1 GB/s while it wrote new blocks, and then about 3.3 with dips to 1.4. `fleet` at 1.5 million/s meets something worse: in three
runs, 14 to 16 s after the start, when about 20 GB of new blocks had been written, the device fell to 0.4 to 1.3 GB/s for 18 s. It did not do so again in the next two minutes.
The cause is outside the VM, and we did not find it. It is why the long runs have a warm-up of a minute.

## The entry cache

The first of those runs never recovered: the disk read 1.2 GB/s, and 1.1 million messages/s were acknowledged. A loop's cache of 32 MiB was smaller than its uncommitted
entries under overload. So every committed entry was evicted at once, even one that a follower was about to apply, and was read back from the saturated disk.
The caches now share an eighth of the heap. The next run had the same dip, read only for merges, and caught up.

We also considered slowing intake to the pace of a lagging follower. A leader cannot tell a moderately slow replica, which must gate nothing, from general overload. Not built.

## Fewer bytes

| Option | `zipf`, WAL bytes per message | Outcome |
|---|---|---|
| Before | About 560 | |
| **Omit fields that repeat within an entry** | About 490 | Chosen. With the store's writes, 602 became 521. On `fleet`, where each message has another source, about 1,045 became 1,005 |
| Inputs in a 2-of-3 erasure code | About 340 | Not built |
| Inputs on the leader only | About 290 | Not built |

Only `instance replay` reads inputs, which makes the last two tempting. But after a power loss, an election can commit an entry that only one disk holds. Its client is then
told `duplicate`, and half an input cannot be replayed. Discarding such entries is unsafe, because a replica may have returned with an old disk. So each full restart under load
would cut the history of some thousand instances. Committing coded entries only on all three disks would avoid that, and would let one slow disk gate everything.

## Two limits that were not the disk

At 4.5 million/s, no thread was busy for more than two thirds of the time. We counted why messages waited.

- **The default fuel quota** stopped `zipf`'s only tenant at about half of a loop. A tenant that has a loop to itself no longer pays for small checkpoints.
- **The peers' read windows** were closed for a third of the time. A window opens when all loops have taken its frames, so the loop of the busiest key, with a backlog of client frames,
  delayed the commits of every other. Replication has windows of its own, so this one is now eight times as large.

Neither change has a gain that alternating runs could resolve. With the old quota, goodput at an offered 3.5 million/s was even 3 to 7% higher in all three rounds, on a VM whose
limit was lower. The quota stays changed, because a default should not refuse a sole tenant on a loop that is half idle.

## Wrong guess: clients' frames should wait

The busiest partition fills its 4 MiB of uncommitted entries when its followers' answers queue behind its clients' frames. Commit `23e9a03` gave each loop a second queue, so that
clients' frames run last, and the next commit reverts it. `pawl bench --workload zipf --rate 4400000 --warm-up 14s --duration 10s --seed N`, alternating:

| Seed | One queue: goodput, CPU in µs | Two queues |
|---|---|---|
| 1 | 3,761,000, 3.80 | 4,345,000, 3.95 |
| 2 | 3,526,000, 4.00 | 3,007,000, 4.05 |
| 3 | 4,292,000, 3.87 | 4,127,000, 4.03 |

## Long runs

No other load ran on the VM, except as noted. Every run verified all states and outputs, and kept 14.5 GiB resident per node.

| Commit, and `pawl bench --duration 10m` with | Acknowledged/s | CPU, µs | p50, p99 in ms | Windows within the limits | Data | Beside the slow windows |
|---|---|---|---|---|---|---|
| `3093b7a`, `--rate 1500000 --warm-up 60s` | 1,500,000 | 8.12 | 16, 1,378 | 51 of 60, most at 24 ms | 28 GiB | Eight follow a fall of the disk to 1.1 GB/s, with writes of 4 ms instead of 0.3 |
| `3093b7a`, `--workload zipf --rate 3000000 --warm-up 60s` | 3,000,000 | 4.04 | 16, 23,921 | 49 of 60, most at 24 ms | 20 GiB | The disk fell to 0.2 to 1.5 GB/s for 36 s, with writes of up to 19 ms |
| `e3b4e88`, `--workload zipf --rate 3000000 --warm-up 30s` | 2,835,070 | 4.38 | 27, 120,783 | The first 27, at 25 to 42 ms | 11 GiB | The host took 2 to 6.5 cores for three minutes |
| `af9f62a` on another VM, `--workload zipf --rate 2200000 --warm-up 20s` | 2,200,000 | 4.75 | 12, 23 | All, at 26 ms or less | Not recorded | |
| `e3b4e88`, `--rate 400000 --warm-up 40s`, for 30 minutes | 400,000 | 23.3 | 5.3, 20 | 175 of 180; 105 under 10 ms | 18.5 GiB | The host took up to 7.6 cores in the first third. A short compilation and a scan of the source ran on other cores |

The third run left 94 million messages unsent. At these rates there is little room to catch up, so a disturbance of half a minute spoils two.

## The blocks in use

On another VM, [the same build acknowledged only 1.6 million/s](measurements-2.md#kafka-streams) over two minutes, and wrote 0.85 GB/s, while Kafka Streams wrote 1.4.
A local cluster took a quarter of the free space for its history, and [the peer was tuned](kafka-streams-peer.md) to keep about 10 GiB, because this kind of disk is slow
beyond 13 to 20 GiB. Its host probably caches writes, even across a flush. A local cluster's history is now at most 9 GiB in all. The smaller log costs more flushes:
560 instead of 520 bytes per `zipf` message.

At `af9f62a`, three runs of 60 s at 3 million/s then kept up, with an acknowledgement p99 of 763, 75 and 1,002 ms, while the VM's CPUs waited 253, 188 and 39 s for the host's in each round.
[The manual](../docs/performance.md#kafka-streams) has them beside the peer. They were shorter, at a lower rate and on yet another VM, so they do not isolate the limit's gain.

## What is left

At 4.4 million/s the WAL's writers are busy for 91 to 95% of the time: 77% in writes and syncs, 4% in segment rolls, and the rest in copying and checksums.
Encoding the next frame during a write would give about 15%, and several writes in
flight perhaps 50%, by the last row of the probe. The second needs a recovery that accepts more than one torn frame. Neither was built.
