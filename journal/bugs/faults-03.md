# faults/03: a missing extract gives a wrong rebuild

- **Found by:** An independent, model-run test of faults.
- **How it showed:** With one extract deleted on the leader, `rebuild --all --since` succeeded, and stored 5 and 55 for 50 and 100.
- **Cause:** A read ended at a missing file as it does at expiry, and the scan then trusted the start time in the manifest.
- **Fix:** Every deliberate loss is in the manifest before its file changes, so a link to any other absent section is damage. The read fails with `HISTORY_DAMAGED`, the file is counted, and the copy of faults/06 repairs it. A manifest that does not fit on the volume is deleted, since the old one would claim deleted sections. [Ends of history](../history-ends.md) has the design.
- **Cost:** None on intact files.
- **Test:** `HistoryExtractsTest.readOfAMissingExtractReportsDamage`, `HistoryCompletenessTest.eachNodeRepairsItsLostExtracts`. The properties of `HistoryExtractsTest` required that a deleted file reports no damage. They now allow that report only after a deletion, and check the time that each read claims.
