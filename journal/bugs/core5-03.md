# core5/03: a peer that is far ahead confirms every smaller jump

- **Found by:** An independent, model-run test of the core.
- **How it showed:** With one node 30 days ahead, the others followed a jump of a day that lasted 8 s.
- **Cause:** The comparison with a peer's time had no lower bound.
- **Fix:** The jump must end within a minute of that peer's time, on either side.
- **Test:** `JumpFilteringClockTest.peerThatIsFarAheadConfirmsNoSmallerJump`.
