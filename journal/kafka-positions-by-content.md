# Kafka positions are verified by content

**Problem.** A source took offsets, leader epochs and the topic's current settings for its records. A broker that reuses offsets in one epoch made it skip new records (clients10/03). Retention could erase the evidence of a truncation (J8).
Compaction under an earlier policy hid records that a restore needed (kafka6/01).

## Design

- **Samples** (`RecordSamples`). Each commit adds the position and CRC-32C of the last record read, and the number of records since the previous sample. At most 32 are kept, denser toward the end, in under 2 KB of the offset's metadata.
- **When.** After an assignment, an election or a change of the consumer's `connection-creation-total`, the last sample is read again. That waits for the partition's next record, so a partition without a leader delays no other.
  The poll that triggers it is discarded and fetched again, because the consumer's buffer can still hold records of the old log, which would otherwise become the newest sample.
- **Marks** cover what was delivered after the last commit. Their checksum has 12 bits of the topic's hash and 20 of the record's, so another sender's mark is still refused at the open, and 0.2.0's marks are recognized by being the topic's hash itself.
  `RecordFilter` compares them as the records come by, and holds the checkpoint until then. Reading each stream's mark at its open would have cost 72,000 reads at 3,000 streams and 24 partitions.
- **J8.** The checkpoint stores the last leader epoch that a source verified, which it polls every 5 s. A start fails if the epoch has risen and no retained record is of that epoch or an earlier one.
- **Second reads** (`Recount`) compare the counts. The stored checkpoint keeps the old history id until the counted records are applied, so a restart counts again and the existing reset accepts the loss. A scan before the read would have been simpler,
  but blocks the member beyond `max.poll.interval.ms` on a large topic. So the error now comes after the surviving records before it were applied.
- **The sink** verifies its last records again when the admin client that fetches the ends has reconnected.

`mayBeCompacted` no longer decides whether a restore is an error. The topic's policy is still read in the one direction in which it is safe: a sampled offset without a record, in a topic that is not compacted, holds a transaction marker of another log.

## What the model found

`SourcePositionsTest` runs the real classes on `ModelLog`, in five mixes of crashes, elections, truncations, reused offsets, retention, compaction and losses in Pawl. Each has 2,000 seeds in the suite, and passed 100,000 before the last change below. It found five holes in my first version:

| Seed | Hole | Change |
|---|---|---|
| `TRUNCATED` 308 | The J8 check was skipped if the samples reached beyond the log's start, although those records were lost too | It depends on the epochs alone |
| `REUSED` 214 | A record took the offset of a lost marker after the last sample | A verification reads again from the last sample |
| `REUSED` 18586 | After a crash, new samples made lost marks cover the range that the next paragraph describes | The checkpoint keeps `verifiedEnd` until that range is settled |
| `REUSED` 93360 | A second truncation removed a mark after it had made the source skip records | The partition restarts |
| `RESTORED` 2387 | A recount ended when the records were read. A crash and compaction then lost one | It ends when they are applied |

Another was found by reading. Offsets are reused in one epoch by fewer records than were lost, and then the epoch rises: that looks like a plain truncation at a later offset. So after any truncation the source goes back to its last verified sample,
and the records from there to the divergence become `OUTCOME_UNKNOWN` dead letters if the marks that cover them are lost.

With one check removed at a time, as in 0.2.0, it fails: the samples' checksums at `REUSED` 9, the check at a reconnection at `REUSED` 9, the marks' checksums at `REUSED` 1706, the J8 check at `TRUNCATED` 40, and the recount at `RESTORED` 3.

## Costs

- One CRC-32C per record. Each verification takes about three short-lived consumers per partition, and one repeated fetch. Throughput was not measured.
- An unclean election makes dead letters of up to one sample's range of applied records: a second of traffic, and more if much was lost.
- A fully expired partition whose broker restarted while no source ran needs one reset.
- A transactional topic has gaps, so a second read reports a possible loss in a range without a count: before the upgrade, or where retention has cut into the range.

## What remains

If offsets are reused within one epoch **and** retention then drops every record up to exactly the checkpoint before a source looks, Kafka's answers equal those of an idle, expired partition, epoch included (`REUSED` 9185, when that mix still had retention).
No reader can tell them apart. The same holds if compaction has removed the records of all samples and marks in the reused range. A mark misses a changed record once in 2^20.

## Suspected bugs

Kafka 4.4 raises the epoch after a power loss, so `RestoredBrokerTest` restores the controller's metadata from a snapshot, which makes it repeat an epoch.

| Suspicion | With the connectors of 0.2.0 | Now |
|---|---|---|
| A sink assumes that every loss raises the epoch | Shows: a running sink reports nothing once another producer has refilled the offsets | Reported |
| A restored broker | Shows: the source reports nothing | Reported from the marks, although the checkpoints are rolled back too |
| A reset without a copy of the checkpoint | Shows: the name looks new, and an earlier restore goes unreported | A mark below the first offset refutes that |
| Lost transaction markers | Does not show. A lost abort was handled, and outputs whose commit is lost are reported | Tested in `SinkRecoveryTest` |

The fault run met the harmless twin of J8 at once, in an idle partition of its safe topic. Its checker now allows that one error if the log starts at the committed offset, and excuses no record for it.
A later run made 19 dead letters in the safe topic, just before the end of an epoch. I had merged two caches in `PartitionLog`, so the end of a still growing epoch was kept, and later marks looked lost.
The model had missed that, since it allowed dead letters in every mix and never reopened a stream. It now does neither, and failed at `HARMLESS` 421 before the fix.
