# known/04: lines of a changed file apply while a partition is silent

- **Found by:** An independent, model-run test of documented limits.
- **How it showed:** Two lines of a changed file applied, and three that never had passed as duplicates.
- **Cause:** The input was compared only with the marks of the partitions that answered within 2 s.
- **Fix:** `send --source` waits for every mark. Waiting only once some partition has one would miss an input whose keys were all in the silent partition.
- **Cost and limits:** It sends nothing while a partition is unavailable.
- **Test:** `UnavailableMarkTest.sourceSendsNothingUntilEveryPartitionHasShownItsMark`.
