# clients5/09: one replay makes its tenant's instance list fail

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** With `memory-mib=1024`, `GET .../instances` got status 429 during an HTTP replay of over 5 s.
- **Cause:** A replay has no time limit, but reserved the memory for its JSON from the start. The two reserved 24 MiB, and a tenant may hold half of 40 MiB.
- **Tried and failed:** Commit 192cea35 reserved 4 MiB for a running replay, and charged the rest when it was rendered. Five slowly read replays of one tenant then overfilled the pool, and other tenants' reads got 503 (engine9/02, from an independent, model-run test). That is worse, so it was undone. Refusing the rest instead would discard a finished replay.
- **Test:** `ResponseMemoryTest.tenantReadsAListWhileItsReplayRuns`, expected to fail.
