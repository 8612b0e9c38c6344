# core2/13: deploying a lost version converts states twice

- **Found by:** An independent, model-run test of accepted losses and clocks.
- **How it showed:** After an accepted loss undid a deploy, repeating it turned 1,000 into 1,000,000 in 37 of 60 states.
- **Cause:** A lost version counted as a withdrawn layout, which every later conversion takes.
- **Fix:** No conversion takes an instance of a lost version. A forced rollback takes it unchanged, at any layout, and a rebuild recomputes it. `VersionsTest` had asserted the conversion.
- **Cost and limits:** Until one of those, the instance's messages become dead letters.
- **Test:** `VersionsTest.instanceOfLostVersionIsCountedAndKeepsItsMessagesUntilAForcedRollbackTakesIt`.
