# History that was copied below cluster version 4 leaves no extract

- **Found by:** The project's own note in [moved-history.md](../moved-history.md).
- **How it shows:** After the upgrade, another tenant's burst evicts a light tenant's records in such a chunk. Other replicas keep theirs, unless they were copied then too.
- **Cause:** The chunk's name lacks its successor's segment, since release 0.2.0 could not read that. Without it, no reader can prove that the extracts reach the chunk.
- **State:** Open. No fix was built. It ends `history-hours` after the upgrade from 0.2.0.
- **Test:** `HistoryExtractsTest.chunkThatWasCopiedWithoutASplitterLeavesAnExtract`, which is expected to fail.
