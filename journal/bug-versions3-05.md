# versions3/05: a throttled replay blocks other tenants' replays and rebuilds

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** With `memory-mib=1024`, another tenant's rebuild of one message had not ended after 50 s.
- **Cause:** `ReplayRun` holds 32 MiB of a pool of 40 MiB while it waits for fuel, even after its HTTP client has left.
- **State:** Open. With `memory-mib=2560`, one replay did not cause it.
- **Test:** `ReplayTest.throttledReplayBlocksNoReplayOfAnotherTenant`, expected to fail. It does not cover the disconnect.
