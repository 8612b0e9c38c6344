# storage/08: an unreadable run keeps a node from starting

- **Found by:** An independent, model-run test of storage.
- **How it showed:** Each start ended with an I/O error that named no file.
- **Cause:** Only the scrubber counted failed reads as damage.
- **Fix:** `RetryingFileSystem` does so for every read.
- **Cost and limits:** A failing read takes 2 s. An unreadable newest segment now sets all data aside at start-up, where the node used to exit.
- **Test:** `LostFileTest.startsWithAnUnreadableRunAndEmptiesOnlyItsGroup`, `FileFaultMatrixTest`.
