# memory3/01: marks of forwarded messages block a partition

- **Found by:** An independent, model-run test of the memory fixes.
- **How it showed:** 108 tenants with one pipeline each stopped all new sources of a partition, and further forwarding, at `memory-mib=4096`.
- **Cause:** The marks of outboxes never expire, and shared the sources' fixed budget.
- **Fix:** They count apart from sources, and may take twice that budget, or the node's spare memory.
- **Cost and limits:** A pair of streams takes up to 85 bytes times the square of the partition count on three nodes. Past the spare memory, new pipelines still wait.
- **Test:** `MemoryBoundsTest.forwardMarksTakeSpareMemoryAndNoRoomOfSources`.
