# operator3/02: one skewed peer confirms any jump

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** With one clock 7 s ahead, a jump of all clocks by a day reached guests at once.
- **Cause:** The fix of engine3/03 accepted a jump of any size.
- **Fix:** The jump must end at most a minute past that peer's time.
- **Cost and limits:** If all nodes start over a minute behind, by different amounts, their correction takes 10 minutes or a restart of one.
- **Test:** `JumpFilteringClockTest.peerThatIsSlightlyAheadConfirmsNoLargeJump`.
