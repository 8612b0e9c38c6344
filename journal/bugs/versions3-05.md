# versions3/05: a throttled replay blocks other tenants' replays and rebuilds

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** With `memory-mib=1024`, another tenant's rebuild of one message had not ended after 50 s.
- **Cause:** `ReplayRun` holds 32 MiB of a pool of 40 MiB while it waits for fuel, even after its HTTP client has left.
- **Fix:** When another tenant waits for the pool, a replay pauses after a slice of 2 s, or of four times its read. It keeps its position and state, and later reads the same history again. It also tries 16 MiB before 32 MiB, which fits beside a rebuild.
- **Cost and limits:** Each pause repeats a read, and the reply lists few steps from before the last pause. A replay starts again if its history expired meanwhile, or if its tenant has four paused ones on the node. A rebuild does not pause, so on the smallest nodes three throttled tenants' rebuilds still delay a fourth's.
- **Test:** `ReplayTest.throttledReplayBlocksNoReplayOfAnotherTenant`, `ReplayTest.throttledReplayThatFillsThePoolPausesForOtherTenantsAndKeepsItsPosition`.
