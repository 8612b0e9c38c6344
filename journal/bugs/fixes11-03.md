# fixes11/03: a restart during a hold of timers consumes the hold

- **Found by:** An independent, model-run test of recent fixes, on a real node.
- **How it showed:** A stream's outage of 15 s ended, and the node restarted 0.3 s later, for about 4 s. A timer waited for about 6 s of available time, not 10 s. A sender that retries later than that gets a false alert.
- **Cause:** `OutageNotes` stores the end of a hold in recorded time, which passes while the node is down. The wait is the longer of the remainder and the restart's own hold, so at least about 5 s.
- **Not reached:** It was found just before the release, and no fix was tried. A new leader would have to add its own outage to the hold that remained at its predecessor's last entry.
- **Test:** `TimeTest.restartDoesNotConsumeTheHoldOfAStream` is expected to fail.
