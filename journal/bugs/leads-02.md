# leads/02: a verified backup cannot be restored

- **Found by:** An independent, model-run test of suspected bugs.
- **How it showed:** A request of the restore had 9.9 MB, over the limit of 8 MiB.
- **Cause:** Streams were divided into requests by count.
- **Fix:** All objects are divided by encoded size and by count.
- **Test:** `BackupRacesTest.restoresStreamsWhoseVersionsExceedOneRequest`.
