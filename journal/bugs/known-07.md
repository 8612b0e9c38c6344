# Moves took recent inputs away

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** After one `node add`, replays and rebuilds failed with `HISTORY_EXPIRED`.
- **Cause.** A replica that began with a snapshot had no older entries.
- **Fix.** From cluster version 3, it copies them from the other replicas into files that keep their age, and the move settles afterwards. Appending them to the WAL was rejected: they would get a new age, and erased data would outlive its deadline. A follower that lagged until it needed a snapshot copies too, until it reaches an entry of its own log. The copy hides its later entries before the gap, which may not have committed.
- **Cost and limits.** A move also transfers the partition's history, with all inputs. A copied chunk expires up to 1% of `history-hours` early.
- **Test.** `HistoryCopyTest.historyKeepsItsInputsAndItsAgeWhenEveryReplicaMoves`, `HistoryCopyTest.followerThatLagsIntoASnapshotCopiesWhatItMissed`, `HistoryGapTest`.
