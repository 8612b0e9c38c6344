# core2/01: a step of one node's clock passes the check of trust

- **Found by:** An independent, model-run test of the core under faults.
- **How it showed:** After thousands of steps, `now_millis` stayed a day ahead.
- **Cause:** The leader checked one reading of its clock, and recorded the next.
- **Fix:** It records the lower of two readings around the check. The filter of [known/08](known-08.md) also hides such a step.
- **Test:** `TimeTest.clockThatStepsJustAfterItsCheckIsNotRecorded`.
