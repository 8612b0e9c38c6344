# Output ids had a new meaning after an accepted loss

- **Found by** an independent, model-run test of overrides and old disks.
- **Symptom.** Eight ids returned with other payloads.
- **Cause.** A leader ran callbacks before its term's skip of ids was replicated, so its successor used the same range.
- **Fix.** A partition has no capacity until that entry has committed.
- **Cost and limits.** One more commit at each failover.
- **Test.** `StalledLeaderTest.newLeaderHasNoCapacityUntilItsFirstCommandHasCommitted`.
