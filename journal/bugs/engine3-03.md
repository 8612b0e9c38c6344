# engine3/03: corrected clocks halt the cluster

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** Two nodes that started behind, and were then corrected, kept their wrong time for 10 minutes. No clock had a majority.
- **Cause:** The filter of known/08 could not tell a correction from a jump.
- **Fix:** A node accepts its jump at once if a peer is over 5 s ahead of its filtered time, within the bound of operator3/02.
- **Cost and limits:** If all clocks jump wrongly and one node restarts meanwhile, all follow the jump.
- **Test:** `JumpFilteringClockTest.followsAJumpAtOnceOnlyIfItWasBehindAPeer` and `PeersTest.reportsTheTimeOfAFrameToTheClock`.
