# One machine, after in-place checkpoints

[The manual](../docs/performance.md#one-machine) has the tables. Each row below had a fresh 32-core VM. The manual's `json`, idle and frozen-disk rows are [older](measurements-3.md).

| Runs | Commit |
|---|---|
| `zipf` trials, 8 million/s offered, and `fleet` at 2 million/s | `544b5e3d`, with switches for the options below; the overload had three of them on, and a longer fallback |
| `zipf` trials and `fleet` at 400,000/s; six kills | The changes up to `34070f14`; `0b320d71` |
| `zipf` trials, 11 million/s offered, the kill, and the last section | `7e4cbc00` or the commit after it |
| A first comparison with Kafka Streams | `b817df18` |
| The manual's comparison | `44beb824` |

The first comparison met a slow disk. Pawl acknowledged 2.47, 2.20 and 3.22 million messages/s, far outside its limits, and Kafka Streams 1.95, 1.83 and 2.32 million. We [reverted the likely cause](merge-pause.md#letting-runs-expire-reverted) and repeated it, on another VM.

## Each change

These are single trials on one cluster. **The total gain has no clean alternating comparison:** the only one is that on the slow disk, where the new build was slower.

| Change | `zipf` at 4 million/s, µs | `fleet` at 400,000/s, µs |
|---|---|---|
| [In-place checkpoints, shared admission and the JIT option](in-place-checkpoints.md), with key blocks for small rows; two clusters on one VM, the older with more steal time | 4.3 to 3.4 | |
| Ticks offset between nodes | 3.4 to 3.2 | 12.6 to 11.9 |
| Deferred entries leave with the next entry | 3.4 to 3.2 | 12.6 to 12.1 |
| Usage totals added in batches | | Not isolated; they had 3% of a profile |
| Not kept: threads 70 or 80% busy instead of 50% | 3.1 | 12.1, with 3 ms more p99 |
| Not kept: WAL commits 2 or 8 ms apart instead of 4 | 3.1 | 12.6 |
| Not kept: 3 partition loops instead of 9 | | 10.8 to 10.6 |

`zipf` fell from 3.4 to 3.1 µs over those trials whatever the switch, so only its first row exceeds the noise.

## The p99 of `zipf`

| Cause | Evidence | State |
|---|---|---|
| The client's collector, when producers send to every partition | Pauses of 25 to 47 ms, and a p99 of 61 to 141 ms at 4 million/s | [Fixed](bulk-sending.md#batches-by-size-class): 12 to 15 ms, and 43 to 45 ms |
| The busiest loop | One cluster's was 95% busy at 4 million/s, with a p99 of 296 ms; another's on the same VM 57%, with 39 ms | Open. Each cluster has its own hash key, so busy keys may have shared a partition |
| Steal time, or the disk near 2 GB/s | The comparison's slow round had 1.8% steal time. No trial from 5.5 million/s met the limits | Open |

The comparison's run with a p99 of 1,071 ms was not traced. 2.5 times the peer would be 7.5 million messages/s, or 2.6 GB/s, which none of these disks gave.

## Repeated kills

At 400,000 messages/s, a node was killed every 20 s and restarted 8 s later. The longest stalls in the kills' windows were 589, **3,260**, 847, 245, 254 and 311 ms, and `cluster up` took 10.7 s or more each time.
The logs of a repetition on a busy machine show why: the restarted node's replicas recovered after 6 to 10 s, and most were promoted only as the next node died. Those groups had no quorum until it returned,
which is [the known price of demotion](demotion.md). That probably explains the 3,260 ms and the earlier 1.6 s too; their logs were not kept. Nothing was changed.

## Other short runs

One run each, after a warm-up of only 8 to 12 s.

| Arguments of `pawl bench` | Result |
|---|---|
| `--fault slow-replica` | Windows with a p99 of **101**, 36 and 39 ms |
| `--workload fanout --rate 700000` | **360,000/s** at 24 µs, with a sync p99 of 106 ms |
| `--workload rewrite --rate 200000` | **155,000/s** at 45 µs and 6.4 KB, with a sync p99 of 98 ms |
| `--workload json --keys 600000 --rate 350000` | **236,000/s** at 89 µs, with the busiest loops saturated |
