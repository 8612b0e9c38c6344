# Moves took recent inputs away

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** After one `node add`, replays and rebuilds failed with `HISTORY_EXPIRED`.
- **Cause.** A replica that began with a snapshot had no older entries.
- **Fix.** From cluster version 3, it copies them from the other replicas into files that keep their age, and the move settles afterwards. Appending them to the WAL was rejected: they would get a new age, and erased data would outlive its deadline.
- **Cost and limits.** A move also transfers the partition's history, with all inputs. A copied chunk expires up to 1% of `history-hours` early. A source that is silent during the copy is left out until the replica restarts. The gap of a follower that lagged until it needed a snapshot is not filled.
- **Test.** `HistoryCopyTest.historyKeepsItsInputsAndItsAgeWhenEveryReplicaMoves`.
- **Test of what remains.** `HistoryCopyTest.followerThatLagsIntoASnapshotCopiesWhatItMissed`, which is expected to fail.
