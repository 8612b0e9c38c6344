# A Kafka position is verified by the last record that is left

**Problem (kafka-unsampled-reuse).** A source compared up to four [samples](kafka-positions-by-content.md), and took a missing record for a matching one. So if Kafka reused offsets within one leader epoch
and compaction then removed the sampled records, new records that Kafka still had were skipped. Reading the code showed that one missing sample was enough: an earlier sample that matches
says nothing about a loss that began after it. Marks had the same hole.

A log loses only its end. So the **last retained record below the position** proves all earlier ones, and no other record proves it. In a compacted topic that can be the last record of any key.

## Evidence that Kafka offers

| Evidence | Why it is not enough |
|---|---|
| Topic id, leader epochs | Equal by the definition of the fault. A restored controller repeats them |
| Stored log start and end offsets | They show a log that is still shorter, which was already checked. Compaction moves neither |
| The range of timestamps that was read, or the first later record's | Producers set them. A tracker that sends its buffered reports after the outage stamps them inside the lost range |
| Producer state | It has no offsets, expires after a day, and is empty without idempotence |
| More samples, or a Bloom filter in the offset's 4 KiB | Any one of *n* keys can be the survivor, so the test needs bits in proportion to *n* |
| Refuse whenever the last sample is gone | Safe, but a compacted topic would need an operator after each longer stop |
| Blocks of checksums by offset | 3 bytes a record, but they need their own cleaner, which must scan the input topic |
| **A compacted topic with each key's last checksum** (`ChecksumTopic`) | Chosen. Kafka's cleaner bounds it |

Only a matching entry counts, so a lost entry causes a refusal, never a skip. The guess that the topic therefore needs no fencing [was wrong](kafka-expelled-writers.md). Entries are flushed before the commit whose samples count them.
After a crash an entry can be ahead of the samples, and of a later record of that key. Then that later record is compared, which compaction cannot have removed while it kept the earlier one.

## Marks

An entry cannot verify a record that a mark skips. After a restore of all of Kafka, the source writes the entries of the new records before it opens their stream, so they would verify themselves.

| Option | Result |
|---|---|
| Refuse | A crash followed by compaction would need an operator |
| Commit before each delivery, in compacted topics | Adds a commit to each record's latency, stalls during rebalances, and still leaves the records just after an open |
| Write the entry after the open and before the send | A round trip to Kafka for each stream |
| **Dead letters with `OUTCOME_UNKNOWN`** | Chosen, as for the other doubts after a crash. Only uncommitted records whose mark's record is compacted get one |

## Three smaller holes

- An idle partition was verified only at its next record, by when retention could have removed the evidence. It is now verified within 5 s of a new connection.
- The offsets of transaction markers after the last sample were read again only if that sample was retained. Now they are read from the log's start.
- Those offsets counted as settled, so lost marks could skip new records there unverified (`ROLLED_BACK` 15850, which needs two losses). The settled end now goes back with the read.

## The remainder, and why no design removes it

Let a source read offsets 0 to 99 of a partition, commit 100, and stop. No producer is idempotent.

| | Ordinary use | Loss |
|---|---|---|
| The broker restarts without a new leader epoch | It keeps its log | It loses offsets 50 to 99, and 50 new records take them |
| Retention | Removes offsets 0 to 99 | Removes offsets 0 to 99 |
| Later | Any records, from offset 100 | The same records |

Everything that the source stored, in Kafka or in Pawl, was written before the histories differ. Afterwards the broker's state is equal: the topic id, the epoch cache, which starts at offset 100, the log's start and end,
the retained segments, the empty producer state, the group, and the metadata log. Each answer of the Kafka protocol is a function of that state, so both histories give the same bytes to every request.
A source therefore acts the same in both, and it must go on in the first. Only the brokers' own logs and metrics differ.

The remainder is no larger than that. If one record is left at an offset that was read, it is compared. If retention passes the committed offset, that is `CURSOR_EXPIRED`. A running source compares within 5 s.
So no record that Kafka retains is skipped; what is missing is the report of records that have expired. For offsets that 0.2.0 read, the same argument holds with any retained records, since it stored nothing that depends on them.

## Costs

- A compacted input topic gets one write of 28 bytes and one SHA-256 for each record, and a flush for each commit. Other topics get one request for their policy every 5 s. Throughput was not measured.
- A verification whose last sample is gone reads one partition of the checksums.
- A topic that becomes compacted has no entries for its earlier records. If one of those is the last that is left, the source refuses once.

## Tests

`SourcePositionsTest` has four new mixes, with a cleaner that follows keys, and passes 20,000 seeds of each mix. Its mixes with compaction now allow dead letters, but only of records that were applied and uncommitted at a crash.
`RestoredBrokerTest` compacts every sample on a real broker, without and then with a loss.

| Planted behavior | Fails |
|---|---|
| A missing sample counts as a match | `REUSED_AND_COMPACTED` 60, `ROLLED_BACK_AND_COMPACTED` 1 |
| A mark without its record counts as verified | `ROLLED_BACK_AND_COMPACTED` 17 |
| No entry counts | `COMPACTED` 1 and `KEYS_COMPACTED` 2, which allow no error |
| The entry of a later record does not count | `KEYS_COMPACTED` 574 |

## Two marks at one position

A test on real processes then found another silent skip, without compaction. The start that reports a reuse may first apply a new record to another Pawl partition, at the offset of a lost mark.
`RecordFilter` kept the marks' checksums by position, so at the next start the new mark verified the lost one. A mark is now identified by its position and its checksum.
The model had the same mistake: it kept the applied records by position, so a new one replaced the lost mark. With a list, the old behavior fails at `ROLLED_BACK` 596.

The marks that a restore into another partition count turns into filters were of the same kind. The source sent their records, and Pawl dropped them as duplicates, unverified if the filter's own record was compacted.
They are now verified like any mark. Without that, `ROLLED_BACK_AND_COMPACTED` fails at seed 15.
