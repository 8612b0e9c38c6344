# engine/13: a rebuild runs a resubmitted timer twice

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** One timer counted twice after a fix that also changed its delay.
- **Cause:** The copy fired its own timer, whose deadline differed, and then ran the resubmission.
- **Fix:** A firing that trapped belongs to its dead letter. The search for starts collects those timers from their deltas, and the copy holds its timer of that id until the trap consumes it. Skipping the resubmission instead would miss one that follows the rebuild.
- **Cost and limits:** A rebuild is refused for an instance with over 32,768 trapped timers, and must be repeated if a timer traps meanwhile after the copy has fired one of its own.
- **Test:** `RebuildTest.trappedTimerRunsOnlyWhenItIsResubmitted`, `RebuildTest.firesAnEarlierTimerWithTheIdOfOneThatTrapped`, `RebuildTest.refusesIfATimerThatTheCopyHasFiredTrapsMeanwhile`.
