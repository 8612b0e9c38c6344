# versions3/04: a replay after a reset has no steps

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** Five messages that stored nothing were missing from the replay.
- **Cause:** As for versions3/01: a replay starts at the last generation.
- **Fix:** As for versions3/01.
- **Test:** `ExpiredVersionsTest.replayOfAnEmptyInstanceHasEveryMessageSinceItsReset`.
