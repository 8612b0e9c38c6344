# Exactly once between Kafka and Pawl

The problem: Kafka's offset commit and Pawl's acknowledgement are two commits in two systems, and so are a Kafka transaction and a
subscription commit. In each direction, one side has to be the authority, and the other may only lag. The choices below were made by
reasoning and checked by `KafkaConnectorTest` and `UncleanElectionTest`, against real brokers.

## Source: Pawl's marks are the authority

There is one named source per group, Kafka partition and stream, with (leader epoch, offset) as the sequence. A stale process that opens a source after the
rightful owner fences it, so `SOURCE_FENCED` is retried like any other failure: back off, open again, and resume from the marks. One
recovery path serves quotas, outages and fencing. Its cost is one request per Pawl partition per retry, at most every 5 s once backed off.

| Detecting a recreated topic | Verdict |
|---|---|
| A checksum of the content, as in `pawl send` | Shows only when the new topic reaches the mark; until then its records count as duplicates. Compaction of the marked record looks like a mismatch |
| The topic id in the offset's metadata | Not enough alone: Kafka deletes a topic's offsets with the topic. Kept for a commit that races with the recreation |
| The topic id as every message's checksum | Chosen: every mark shows it at open. |

A trap found while designing: record 5 has no stream and its dead letter is in flight; the stream is created; record 10 is applied; the
process dies. After the restart, record 5 is routable and below the mark, so it would vanish. Dead letters are therefore flushed before a
sender takes its next step.

## Truncation: an offset does not identify a record

The first version used bare offsets as sequences. `UncleanElectionTest` elects a stale replica of a real partition. Against that version, a
source that was down during the election committed the end of the topic, logged no error, and had dropped the 50 records at reused offsets.

| Option | Verdict |
|---|---|
| Commit the leader epoch with the offset, and rely on `LogTruncationException` | Not enough. It says nothing about records that were applied but not committed, and after the seek the marks still hide the new records |
| The epoch in each mark's checksum | Detects the reuse, but the only way to continue is a new source name, which applies again whatever was uncommitted |
| (epoch, offset) as the sequence | Chosen. A later leader's records are above every mark, with no extra state. It limits epochs to 18 bits and offsets to 45 |

That order has one exception. Replica A has epoch 0 up to offset 100. B has it up to 50, is elected, and writes epoch 1. Then A is elected
again. Its records 50 to 99 are below marks of epoch 1, and the source may or may not have read them earlier. Marks cannot tell, so a record
is skipped as a duplicate only if it has the mark's epoch, or the log still has that epoch. Otherwise it becomes a dead letter.

The consumer's own validation has a gap in the same case. It compares only offsets, so position (epoch 1, offset 100) passes against A, whose
answer is (epoch 0, offset 100). The source therefore checks its position whenever the epoch of the records changes. Kafka's public API has no
call for an epoch's end, so `PartitionLog` seeks past the end of the log and reads the answer from the exception. If the position's whole epoch
is lost, Kafka gives only an upper bound of the divergence, and the source stops. Keeping each epoch's start in the commit's metadata would
make that case automatic too; it is not built.

## A refused tenant

The first version kept a refused tenant's records in memory, and paused the Kafka partition when its buffer was full. So it stalled every
other tenant after 256 MiB. Its test had 50 records and could not see that; the test with 14 times the buffer fails against it.

| Option | Verdict |
|---|---|
| Dead-letter the overflow | Breaks key order, and turns a quota into manual work |
| Spill to disk | Copies what Kafka already retains |
| Drop the overflow, and later seek the consumer back | Every tenant waits while it reads forward again |
| Drop the overflow, and read it with a second consumer | Chosen. One retained record probes whether the tenant is accepted again |

A stream that is slow but never refused lags in the same way once it has a quarter of the buffer in flight, unanswered for 200 ms. Four such streams on one Kafka
partition can still slow it to their rate.

## Assumptions, checked against Kafka's documentation

| Assumption | Source | Outcome |
|---|---|---|
| Transaction markers and aborted records leave gaps in the offsets | `KafkaConsumer` Javadoc, "Reading Transactional Messages" | Holds. Sequences may have gaps, and the commit uses `nextOffsets()`, which passes trailing markers. The test's input has aborted transactions |
| The committed offset is that of the next record to read | The same, "Manual Offset Control" | Holds |
| A `read_committed` end offset is the last stable offset | The same, "Reading Transactional Messages" | Holds, and is why the sink reads its cursor up to the high watermark |
| A new producer ends the transaction of its predecessor | `KafkaProducer.initTransactions` Javadoc | Holds: it aborts an open one, and awaits one that is completing. The test checks that the fenced sink exits |
| The producer's retries neither repeat nor reorder | `ProducerConfig`, `enable.idempotence` | Holds with `acks=all` and at most 5 requests in flight, and a conflicting setting fails at startup. Resends by the application are not deduplicated, so the sink exits instead of resending |
| A recreated topic has a new id | KIP-516 | Holds; tested while running and after a restart |
| An offset identifies a record | KIP-320; `LogTruncationException` Javadoc | **Wrong**; see above |
| An epoch below the oldest retained one does not look lost | `LeaderEpochFileCache` source | Holds: the broker answers with the requested epoch and the start of its oldest one |
| With no reset policy, an offset below the log's start is an exception | KIP-320 | Holds. It was untested, and its message named no remedy |
| Committed offsets last | KIP-211 | **Wrong** for a group that is empty for `offsets.retention.minutes`. The marks prevent duplicates, but records that retention dropped meanwhile go unreported. Documented at first; [fixed later](kafka-continuity.md) |

## Sink: the Kafka transaction is the authority

The cursor could be the metadata of a group offset, through `sendOffsetsToTransaction`. That is limited to 4 KiB by default and expires
with an idle group, so it goes to a compacted topic instead. Each sink has its own, since another sink's open transaction would hold back a
`read_committed` reader of a shared one. At startup the sink reads up to the high watermark, not the last stable offset, which can still be
before a committed transaction whose marker has not been written.

## Throughput

`bin/bench-connectors` fills a topic of 8 partitions with 200-byte records of 1,000 tenants and 200,000 skewed keys, routed by a header. One
source process drains it into three nodes, whose module emits every payload. Then one sink process drains the outputs, and every output is
compared with its input. The sustained rate omits the first quarter of the records.

On an idle 32-core VM (AMD EPYC) that also ran the broker and the nodes, at 496a6f3, with `-Drecords=8000000`:

| Run | Source, messages/s: sustained, and with the start | Its CPU per message | Sink, messages/s: the same | Its CPU per message |
|---|---|---|---|---|
| 1 | No result: ended by a 90 s limit on the whole command, cause unknown | | | |
| 2, verified | 512,000 and 398,000 | 9.2 us | 496,000 and 423,000 | 5.1 us |
| 3, verified | 575,000 and 468,000 | 8.5 us | 699,000 and 539,000 | 4.2 us |

Runs 2 and 3 took 76 and 65 s in all. Each connector ran alone for 15 to 20 s; both at once, longer runs, and the earlier version were not
measured on that machine.

The next figures are single runs of 5 million records, on 20 shared cores with a load average of 40 to 58. They guided the work, and are not results.

| Version | Source, messages/s | Sink, messages/s |
|---|---|---|
| One source thread; one transaction per poll of about 10,000 outputs, 16 KiB Kafka batches | 190,000 | 110,000 |
| Four source threads; transactions of up to 200 ms, 256 KiB batches | 278,000 | 322,000 |
| The same with a 64 MiB buffer instead of 256, and the parallel collector instead of G1 | 273,000 | 296,000 |

The source's profile is flat, and mostly cache misses on per-stream state, so it got threads instead of tuning. The sink's thread was busy for
about a fifth of the run, and otherwise waited for Kafka. Its two changes were not timed separately. G1 stays; the smaller buffer stays because
refused tenants no longer need it. A start opens one source per Kafka partition and stream on every Pawl partition, which is 504,000 requests
here; at most 64 sources per thread open at once.

## What testing found

- A sink whose output Kafka refused did not exit, and logged nothing: it was still in `KafkaProducer.close()` 15 s later. It now closes with a
  zero timeout.
- The first end-to-end test still passed when the sink ignored its stored cursor, because a kill rarely falls between the two commits. The
  restarted sink now reads a subscription that has committed nothing, and that mutation fails, as does a new source name for each open.

## Marks for 3,000 tenants

Each pair of a Kafka partition and a stream opened a named source, which created a mark in every Pawl partition: 24 x 3,000 x 240 = 17 million marks, and as many requests at each start.

| Option | Verdict |
|---|---|
| One mark per Kafka partition, shared by all streams | Rejected: one refused tenant would stop the others' records behind it |
| Kafka offsets as per-key message sequences | Rejected: offsets are sparse within a key, so its 64 ranges would cover only its last messages, and a restart reads further back |
| Marks with no fencing, which the first message creates | Rejected: after an unclean election, a record that is older than a mark from a lost epoch must become a dead letter. That needs the marks as they are when the record is sent |
| A fence row per source and partition, for all streams | Not built: a new kind of row that belongs to no stream, and so to no quota |
| The first message creates the mark, with its epoch, and one request raises the epochs of all existing marks | Chosen |

A mark accepts only its own epoch. So if an earlier producer creates one after the open, the new producer is refused there, and opens that stream again. The connector's checks of
truncation, topic ids and history epochs therefore see the same marks as before. A key has one Kafka partition, stream and Pawl partition, so marks are at most as many as keys.

Left: after an outage beyond the delivery timeout, each pair with pending records opens again by itself, with one request to every partition.

## A large tenant is not a slow one

With `fleet`'s uneven tenants and 24 partitions, the source drained 147,000 records/s on a loaded machine, and used one core. The first guess was the collector, which had 30% of an earlier profile. But a sixth of the source threads' time
was in the second read, although no tenant was refused. A partition's buffer was 2.7 MB, so the largest tenant filled its quarter with one poll, and was made to lag.

| Change | Cause that it removes |
|---|---|
| A stream counts as slow only if its oldest record is also unanswered for some time | The needless second read |
| `fetch.max.wait.ms` is 50 instead of 500 | A consumer has one fetch per broker, so one for idle partitions held up those that had been paused |
| The parallel collector instead of G1 | G1 refined a card for nearly every record, since each is stored into one of 72,000 old queues |
| The second consumer polls for 10 ms instead of 0 | It read one socket buffer of 64 KiB for each 10 ms poll of the first. A tenant that had lagged once could never catch up with more than about 130,000 records/s |

The first three were timed together, in alternating runs on an idle 32-core VM with `-Drecords=3000000 -Dkeys=200000`, all verified:

| Commit | Sustained records/s | With the process's start |
|---|---|---|
| 055ea376 | 304,000, 359,000, 373,000 | 212,000, 285,000, 284,000 |
| ade651c9 | 1,198,000, 900,000, 955,000 | 532,000, 538,000, 538,000 |

That commit waited 1 s before it called a stream slow, which would let a tenant that is throttled to 1,200 records/s per partition set the pace of all. With 200 ms the collapse returned on a loaded machine,
and that led to the fourth change. With the wait set to 0 to force the second read, it raised the rate from 138,000 to 499,000, in one run each.
