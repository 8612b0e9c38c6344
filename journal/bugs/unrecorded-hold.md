# unrecorded-hold: a copy's timer fires inside a hold that has no callback (open)

- **Found by:** A model-run review of the limits of [recorded holds](../recorded-holds.md). It was shown only in the engine's test fixture.
- **How it shows:** A partition pauses for 8 s, and the stream has no callback there until the hold has ended. A backtest fires a new timer 2 s into the pause. Its order among the inputs is right, but its time is not, and a periodic one fires too often.
- **Cause:** A hold is recorded only beside a callback of the stream during it.
- **Why it is open:** No fix was built. The stream's next entry could record the leader's latest hold, but not earlier ones, nor those of earlier leaders. A complete fix needs a record for the whole partition, which the tenants' extracts lack.
- **Test:** `RebuildTimersTest.firesNoTimerInAHoldWithoutACallback`, an expected failure.
