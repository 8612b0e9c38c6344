# suspects/17: a late report of an erasure drops a live key from a restore

- **Found by:** An independent, model-run test of the journal's suspected bugs.
- **How it showed:** An erasure committed while the catalog had no leader, and was recorded only after the key's next message and a backup. The restore omitted the key. A late repeat in a new history epoch did the same.
- **Cause:** The ledger dated an erasure by its report, and the order that recognized repeats had the partition's present epoch in it.
- **Fix:** From cluster version 6, a partition remembers the position of each successful change, and that is its order. A manifest has each partition's position at its pause, and a restore ignores an erasure at or below it. The position of the cut would be wrong: an erasure first empties other partitions' outboxes, whose cuts may be earlier. Every pause precedes every cut. Comparing counts of changes needs no stored field, but an accepted loss can lower them.
- **Cost:** About 8 bytes per administrative change of a partition, and per partition in a manifest.
- **Test:** `RestoreCompletenessTest.erasureThatIsRecordedAfterTheCutSparesLaterMessages`, and `ChangeReporterTest.lateRepeatOfAnEarlierErasureLeavesTheEntryInANewHistoryEpoch`.
