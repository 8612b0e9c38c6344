# late9/01: idle time counts as an outage after a clock steps back

- **Found by:** An independent, model-run test of the fixes to timers.
- **How it showed:** The clock of a leader that had been idle for 12 s stepped back. After an outage of 2.5 s, its successor held timers for 10 s. It is a regression of [core8/03's fix](core8-03.md), which stays because early timers raise false alerts.
- **Cause:** With an untrusted clock, the outage's note has the previous entry's time, and `OutageNotes` counts the outage from there.
- **Fix:** Such a note gives the distance from its entry's time to the last trusted time at which the partition took messages, which may be negative. On real processes, the hold fell from 10 s to 1.3 s.
- **Cost and limits:** A leader with timers checks its clock once more in each idle turn. One whose clock is untrusted from the start of its term still counts from the last entry, which can only lengthen the hold.
- **Test:** `TimeTest.idleTimeBeforeAnUntrustedClockIsNoOutage`, `TimeTest.untrustedClockAfterIdleTimeIsHeldForItsWholeDuration`.
