# core5/04: a change of leader cancels the hold of timers

- **Found by:** An independent, model-run test of the core.
- **How it showed:** A leader stopped at the end of an outage of 12 s, and a silence timer fired 1.1 s later, before the retried report.
- **Cause:** Only the leader knew that it did not commit, or that a stream refused messages.
- **Fix:** It logs both in the unused fields of `NOTE_REVISION`, which older nodes ignore. Followers keep these `OutageNotes` in memory.
- **Cost and limits:** One or two records per outage, in partitions with timers. A successor misses a note that it never received. Notes now [survive a restart](outage-note-restart.md).
- **Test:** `TimeTest.newLeaderHoldsTimersForTheOutageOfAStream`. `TimeTest.runningFollowerHoldsTimersForAnOutageOfItsLeader` covers hung disks.
