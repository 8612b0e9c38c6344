# assumptions/06: a moved, compacted partition looked truncated

- **Found by:** An independent, model-run test of assumptions about Kafka.
- **How it showed:** After a reassignment, 100 of 100 applied records became dead letters.
- **Cause:** A new replica lacks a leader epoch whose batches were all compacted, and the source took an absent epoch for a lost one.
- **Fix:** A sample of an absent epoch holds if the log's next epoch starts after it, and the last record before that was read. The checksum index alone was rejected as that proof: a process that restarts a partition after a truncation keeps its writer id, so it could vouch for records of the new log. The record must also precede a known end of its epoch, which checkpoints now keep up to their last sample. Below the verified end, a mark needs no epoch. Seed 1251 of the model also showed that a mark's own record needs none.
- **Cost:** After a truncation, one more read for each lost sample. An uncommitted record can still become a dead letter if compaction removes the record of its mark, as documented.
- **Test:** `SourcePositionsTest.movedPartitionThatLacksACompactedEpochMakesNoDeadLetter`, and the mixes `MOVED` and `MOVED_AND_TRUNCATED`.
