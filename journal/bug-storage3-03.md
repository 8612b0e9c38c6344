# storage3/03: a missing file of copied history is not reported

- **Found by:** An independent, model-run test of storage.
- **How it showed:** A `*.history` file in the middle of a stopped node's copy was deleted. After the start, the loss was neither logged nor counted as damage. A flipped bit gave `HISTORY_DAMAGED`, but was not logged or counted either.
- **Cause:** `HistoryArchive` knows its files only from the directory's listing. It takes a gap in their chain for the start of the history, so the older files are not read either. No scrub covers these files.
- **State:** Open; no fix was tried. States are unaffected, and the other replicas keep their history.
- **Test:** `LostFileTest.reportsAMissingFileOfCopiedHistory`, expected to fail.
