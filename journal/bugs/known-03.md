# known/03: a restore fires silence timers at once

- **Found by:** An independent, model-run test of documented limits.
- **How it showed:** All 50 silence timers fired before `backup restore` had exited.
- **Cause:** A restore was no outage for timers.
- **Fix:** The timers of restored streams wait for 10 s after the restore's end, which the catalog's restore epoch gives to every leader.
- **Test:** `TimeTest.restoreIsAnOutageOfItsStreams`.
