# A replaced disk skips one partition's history

- **Found by:** An independent, model-run test of history, which followed the unexplained run in [Ends of history](../history-ends.md).
- **How it showed:** After the sixth replacement of a disk under load, that node had no copied file of one of 48 partitions, and the cluster was healthy.
- **Cause:** Read from the code, and reproduced in a simulation. A new replica asks for the entry before its oldest one, which its source is about to delete too. If that happened during the read, the entry had the time 0 of a deleted segment. The receiver took the chunk for expired, and stored its completion.
- **Fix:** A chunk ends before such an entry, so the source answers from its extracts. A search for gaps had a similar race, with a chunk that became an extract during the search. It now reports the gap; no test reaches that, since no I/O lies in its window.
- **Cost:** None.
- **Test:** `HistoryExtractsTest.chunkHasItsTimeIfItsSegmentIsDeletedDuringTheRead`.
