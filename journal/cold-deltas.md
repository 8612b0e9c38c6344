# Cold instances on followers

## Problem

With ten times more state than memory, `fleet` cost 234 µs per message. A profile of one node at 30,000 messages/s put 35% on the store's read threads. Each replica loaded
each instance, one or two per read: a wake-up, an `open` and a `pread` per run, and a second turn of the loop. A 64 KiB state was loaded whole to change 32 bytes, and its
scan read a block of every run.

## Options

| Option | Verdict |
|---|---|
| XOR operands as rows, folded by reads and merges | On paper only. No read at all, but a new row type in runs, scans and snapshots, and a garbage estimate that takes operands for overwrites |
| Followers apply late, in larger batches | On paper only. It saves the wake-ups, keeps the random reads, and lengthens a failover |
| Keep deltas in memory, and rewrite their rows in the flush | Chosen. The stored format is unchanged. The reads remain, but once per flush, in key order, and only of changed pages |

A checkpoint has the sizes and the generation, so a follower can tell that usage and versions stay as they are. It could not tell whether the wake-up moves, and a third of
`fleet` sets a timer in every callback. The leader now flags a callback that makes the first deadline earlier. The opposite flag would have been set on that third, and would have cost
4 bytes wherever neighboring checkpoints differ.

Cold deltas are charged for the rows that their flush will hold. Pages are now read by key, so Bloom filters skip the runs that lack them.

## Measurement

```
pawl bench --keys 2000000 --rate 50000 --warm-up 15s --duration 20s --seed 1 \
  --set instance-memory-mib=200 --set memory-mib=3072 --set log-mib=1024 --set history-mib=256
```

The commit before this change and the change alternated on a 32-core VM that ran nothing else. Every run verified. In the third round the host was busy.

| | Server µs per message | Acknowledgement p99, ms | Disk bytes per message |
|---|---|---|---|
| Before | 235, 168, 200 | 3,289, 23, 38 | 4,890, 2,985, 2,853 |
| Cold deltas, and pages read by key | 122, 112, 143 | 24, 22, 31 | 2,897, 3,312, 2,845 |

The target of 110 µs is **narrowly missed**. The store's read threads are now 16% of a profile, and most of the rest is the cost per turn of loops and sockets at a low rate.
Not measured: the two parts by themselves, 10 million keys, 10 minutes, and a bounded page cache; all files fitted in this one.

## Checks

`ColdDeltasTest` loads instances before, during and after the flush that holds their deltas. It fails if a load ignores the flush in progress. The simulator passed 600 seeds,
and failed 8 of 100 when a load did not mark the pages of its deltas dirty.
