# What a second test of the Kafka source found

An independent test of [the positions](kafka-positions-by-content.md) and [the bindings](kafka-bindings-in-pawl.md) ran real brokers and nodes. Each silent loss came from evidence that proved less than the code took it for.
The models had missed them because they stopped at the first error, never rolled the group's offset back, and let only one catalog read a partition.

## Marks of a restored broker

**A restart forgot the error.** After a restore from a snapshot, 150 new records reused 100 offsets. A routed source reported the mark, kept committing samples of the new log, and dropped `verifiedEnd`, since the rolled-back bound said that no earlier owner
had gone further. The next start trusted the marks, and applied 50 of 150. Now `verifiedEnd` passes a pending record only once its stream has passed its marks.
Deleting `verifiedEnd` would be simpler and as safe. But behind a refused tenant, an unclean election would then make dead letters of every other tenant's records since the refusal.

**One mark verified another.** Records of other keys were applied beside the skipped ones, and the retry took their new marks as proof of the lost one. Now each mark that skips a record is compared with its own record.
That costs one read for each such mark whose record does not come by, where it was at most four per stream; only compaction after a crash makes that common.

`SourcePositionsTest` has the mix `ROLLED_BACK`, whose source restarts after errors. It failed at seed 1 before, and all mixes pass 30,000 seeds.

## Records that no earlier stream got

A namesake skipped every record below its start that a checkpoint had passed. But a checkpoint also passes records at a forward reset, with a token that does not reach the name, and while the source feeds a standby cluster. Then 0 of 20 applied, with no dead letter.

| Option | Result |
|---|---|
| Never skip | Each restore of any tenant would copy all retained records of every removed tenant to the dead letters |
| Apply them | Needs the exact set of such offsets for each name, and an earlier stream may have got some |
| **One range in the checkpoint that covers them** (`DeliveryGap`) | Chosen. Records in it become dead letters. It shrinks as a later read passes it |

A change of the cluster's id, or a falling history id, puts all earlier offsets in the range. So that a restore into a new cluster still skips a predecessor's records, a start stores the offset up to which no gap existed when it was written.

## An offset without a record

In a topic that is not compacted, a sampled offset without a record counted as a transaction marker of another log. So a record that an earlier `cleanup.policy` had compacted stopped the source. Ignoring such offsets would miss a marker at a reused one.
The consumer hides control batches, but with `max.partition.fetch.bytes=1` its position shows where each batch ends, and a marker is a batch of one offset. The empty batch that Kafka keeps for a producer's last single record looks the same, and still stops the source.

## A start in a lost log

After the remedy for reused offsets, a namesake made dead letters of 100 of 150 new records, since its start was a position of the lost log. Deleting the start with the source does not help: after a reset, the next one is the log's end.
Setting it to 0 would give the stream its predecessor's records at any later second read. So `source delete` releases the start, and the next open lowers it to the stream's first record that no checkpoint has passed.

## An old crash

A killed owner's bound stays until a quiet partition passes it, and the log's end capped it only when a namesake's first record had arrived. So a tenant that was created long after a crash got dead letters for its first 20 reports.
A lease would need a clock. Instead, while a partition is below that bound, `CreationMonitor` asks the catalog for its last stream id every 5 s, and then Kafka for the log's end, which caps the start of every stream up to that id.
Records of those 5 s remain dead letters. The ends are not stored, so a new owner knows only the end at its own start.

## How the tests were seen to fail

| Planted behavior | Fails |
|---|---|
| Any verified mark verifies all | `SourcePositionsTest`, `ROLLED_BACK` 249 |
| Every offset without a record is a marker | `SourcePositionsTest`, `COMPACTED`. At first only at seed 4107, because the first `nextBoolean` of a small seed is always true |
| The gap is ignored | `StreamStartsTest`, seed 0 of each bypass |
| The observed log ends are ignored | `StreamStartsTest`, seed 2 |

## What remains

- **kafka-unsampled-reuse.** If retention has dropped everything up to the checkpoint, no reader can tell. But if compaction has removed only the sampled records, a hash of every record could, so this is a known issue and no contract. [Since fixed](kafka-compacted-positions.md).
- **kafka-uncounted-range.** Release 0.2.0 stored no counts, so a second read takes each marker or aborted record in its range for a compacted one. Classifying each gap as above costs two consumers per transaction.
  Storing the counts after an accepted error would end the repeats, but would hide real compaction from a later restore of an older backup. [Since fixed](kafka-batch-headers.md).
- A second read makes dead letters of the records of a stream that was removed before cluster version 4. Release 0.2.0 did not record whether a stream was removed or lost. That is neither a loss nor a wrong answer: each letter says `OUTCOME_UNKNOWN`, nothing is applied twice, and skipping them would hide a lost stream's records.
