# clients5/09: one replay makes its tenant's instance list fail

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** With `memory-mib=1024`, `GET .../instances` got status 429 during an HTTP replay of over 5 s.
- **Cause:** A replay has no time limit, but reserved the memory for its JSON from the start. The two reserved 24 MiB, and a tenant may hold half of 40 MiB.
- **Fix:** A running replay reserves only the 4 MiB of its reply, which leaves room for any other read. The remaining 12 MiB are charged while it is rendered.
- **Cost and limits:** That charge is never refused, so a node renders one replay at a time, and its pool can be 12 MiB overfull meanwhile. Four concurrent replays of a tenant still take the room of its lists.
- **Test:** `ResponseMemoryTest.tenantReadsAListOrLogsWhileItsReplayRuns`, `ResponseMemoryTest.finishedReplayIsChargedAndRenderedEvenIfThePoolIsFull`.
