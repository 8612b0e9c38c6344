# storage/06: a missing empty file stops a node

- **Found by:** An independent, model-run test of storage.
- **How it showed:** The node exited after its prepared segment or a spare was deleted.
- **Cause:** Those files were reused unchecked.
- **Fix:** A missing or truncated one is replaced, as is a spare run. A missing active segment is created again, and all groups flush past it.
- **Cost and limits:** A file that is deleted while a run is being written to it was left to [recorded/C4](recorded-C4.md).
- **Test:** `LostFileTest.runsOnWithoutAFileThatHoldsNoData`, `FileFaultMatrixTest`.
