# history/01: timers fire while the leader cannot commit

- **Found by:** An independent, model-run test of a record of clients' requests under faults.
- **How it showed:** A stall of all disks for 8 s raised a silence alert for a tracker that reported every second.
- **Cause:** A leader that could run callbacks counted as available, although nothing committed.
- **Fix:** `Replica.isStalled` is an outage for `TimerHold`, which adds the 500 ms that it takes to notice.
- **Test:** `TimeTest.leaderThatCannotCommitIsInAnOutage`.
