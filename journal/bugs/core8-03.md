# core8/03: no hold of timers after an outage of full volumes and a handover

- **Found by:** An independent, model-run test of the core.
- **How it showed:** All volumes were full for 35 s. The followers' were freed first, the leader handed over, and a silence timer fired 1 s later, before the retried report.
- **Cause:** A leader that could commit but run no callback logged no note, so its followers saw an idle partition. Exhausted memory, a catalog that is behind and an untrusted clock had the same gap.
- **Fix:** `PartitionOutageNotes` logs the start of such an outage after 500 ms, and the hold at its end, whatever the cause. A successor continues either. Older nodes ignore the notes.
- **Cost and limits:** Two records per outage, in partitions with timers. If the log has no room left even for the first, reads wait for space, as after any other record. The limits of [core5/04](core5-04.md) apply.
- **Test:** `TimeTest.runningFollowerHoldsTimersForAnOutageOfItsLeader`, `TimeTest.outageThatSpansAHandoverIsHeldForItsWholeDuration`, `TimeTest.runningFollowerDoesNotRepeatAFinishedHold`.
