# versions3/02: a rebuild repeats a trapped timer that another timer set

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** One alert was counted twice.
- **Cause:** With a shorter timeout, the copy set and fired the second timer before the recorded instance had it.
- **Fix:** While a recorded firing is next, the copy holds a timer whose id the instance lacks and is known to trap.
- **Test:** `RebuildTest.trappedTimerThatAnotherTimerSetRunsOnce`.
