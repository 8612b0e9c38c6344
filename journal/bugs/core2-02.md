# core2/02: a clock jump drops module versions

- **Found by:** An independent, model-run test of accepted losses and clocks.
- **How it showed:** The catalog leader's clock was two days ahead for 5 s, and four new versions were dropped.
- **Cause:** The collector aged versions by that node's wall clock.
- **Fix:** `RetentionClock` starts from a trusted reading in each term, and then advances no faster than the monotonic clock. A leader whose clock no quorum confirms dates no version and no token: a deploy that was dated a day early shortened the replay of the version before it.
- **Cost and limits:** Those changes get `UNAVAILABLE`, which clients retry, until that leader has handed over.
- **Test:** `RetentionClockTest.followsNeitherAnUntrustedClockNorAJumpAhead`, `SkewedDeployTest`.
