# core2/02: a clock jump drops module versions

- **Found by:** An independent, model-run test of accepted losses and clocks.
- **How it showed:** The catalog leader's clock was two days ahead for 5 s, and four new versions were dropped.
- **Cause:** The collector aged versions by that node's wall clock.
- **Fix:** `RetentionClock` starts from a trusted reading in each term, and then advances no faster than the monotonic clock.
- **Cost and limits:** A deploy is still dated by the leader's wall clock, so one that is a day behind at that moment shortens the replay of the version before it.
- **Test:** `RetentionClockTest.followsNeitherAnUntrustedClockNorAJumpAhead`.

No test shows the misdated deploy yet. It needs one node whose clock is behind, and the nodes of the server's `TestCluster` share one clock.
