# engine3/07: a restore pauses another tenant's timers

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** Each restore held the timers of every stream that had ever been restored.
- **Cause:** The hold used the time of the last restore for all restored streams.
- **Fix:** It applies only to the streams of the last restore.
- **Test:** `TimeTest.restoreHoldsNoTimerOfAnEarlierRestore`.
