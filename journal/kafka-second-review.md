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
