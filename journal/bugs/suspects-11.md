# suspects/11: a restore changes the ids of outputs after a trial deploy

- **Found by:** An independent, model-run test of the journal's suspected bugs.
- **How it showed:** A new cluster had had one stream, which emitted nothing. All 20 delivered alerts returned under new ids, with no notice.
- **Cause:** The restore kept ids only if the cluster had never had a stream of its own.
- **Fix:** Each partition answers `SkipCounters` with the sequences that it has skipped, and so never used. An output keeps its id if it is among them. One whose id the cluster has used, or may have restored from a third cluster, must still get a new one, and the command prints their count. Starting every cluster's counters at its creation time would keep those too. It would lengthen every id and every logged generation, and help no stored cluster.
- **Cost:** None on the message path.
- **Test:** `BackupCommandsTest.outputsGetNewIdsOnlyIfTheClusterHasUsedTheirs`, and `RestoreCompletenessTest.outputGetsANewIdWhereThatOfAThirdClusterWasRestored`. The first replaces a test that required new ids after a trial with no output; it now makes outputs, and requires that none of their ids is reused. An independent check found that the ids need not overlap when the source is a cluster that tests share. Both clusters are now new, and the test fails if a used id is kept.
