# expired-supersession: a superseded timer runs once the history has expired (open)

- **Found by:** A model-run review of the limits of [adoption/01](adoption-01.md). It was shown only in the engine's test fixture.
- **How it shows:** A timer traps, and is then set again and fires. After the history of that has expired, resubmitting the dead letter runs `on_timer` once more.
- **Cause:** Only the history shows that an id was set in between.
- **Why it is open:** No fix was built. Refusing every timer whose trap precedes the history would also strand each true alert that is as old, or that was restored. An exact answer needs a stored mark for each such dead letter, which every later `set_timer`, reset and delete of its key would have to find.
- **Test:** `TimerResubmissionTest.refusesATimerThatWasSetAgainBeforeTheHistoryStarts`, an expected failure.
