# leads/16: timers precede refused messages

- **Found by:** An independent, model-run test of suspected bugs.
- **How it showed:** After 6.2 s of refusals for a full backlog, a 6 s silence timer fired before the retried report.
- **Cause:** A stream's outage was measured from its first due timer, and not at all if it ended before one was due.
- **Fix:** `StreamOutages` measures from the first message that meets the outage. The same kind: a rate quota of 0 is an outage too, and a timer no longer overtakes messages that wait for their turn.
- **Test:** `TimeTest.outageOfAStreamStartsWithItsFirstRefusal`, `TimeTest.timerDoesNotOvertakeAMessageThatWaitsForItsTurn`.
