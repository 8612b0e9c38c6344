# storage3/03: a missing file of copied history is not reported

- **Found by:** An independent, model-run test of storage.
- **How it showed:** A `*.history` file in the middle of a stopped node's copy was deleted. After the start, the loss was neither logged nor counted as damage. A flipped bit gave `HISTORY_DAMAGED`, but was not logged or counted either.
- **Cause:** `HistoryArchive` knows its files only from the directory's listing. It takes a gap in their chain for the start of the history, so the older files are not read either. No scrub covers these files.
- **Fix:** An empty `*.retained` file exists for as long as its chunk must, so a start reports a missing chunk. Reads and the scrubber log and count a damaged one. A gap in the chain alone proves nothing, since chunks from different sources may expire in any order.
- **Cost and limits:** One more inode, and two more syncs of the directory, per chunk. A damaged chunk is not copied again.
- **Test:** `LostFileTest.reportsAMissingFileOfCopiedHistory`, `LostFileTest.scrubberReportsAFlippedBitInCopiedHistoryOnce`.
