# A restart ends the repair of lost extracts

- **Found by:** An independent, model-run test of history.
- **How it showed:** A node started without its `extract.manifest`, and restarted before it had copied anything. It never copied the light tenant's inputs, the cluster was healthy, and rebuilds of the partitions that it led failed.
- **Cause:** Only memory knew of the loss, and the start had deleted the files that showed it. So does the deletion of a damaged segment or extract.
- **Fix:** `ExtractLosses` stores the newest lost segment in `extract.loss` before such a deletion. Clearing each replica's stored completion was the other option, but replicas open only after the files are gone. Release 0.3.0 ignores the file.
- **Cost:** For `history-hours` after a loss, each start counts as damage. A replica with a gap then asks its peers again, as beside any damaged file.
- **Test:** `HistoryExtractsTest.lostExtractsAreStillAGapAfterARestart` and `lossIsForgottenOnceItsHistoryHasExpired`.
