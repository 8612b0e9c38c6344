# A deposed leader could refuse a message as out of order

- **Found by:** A model-run reading of the code.
- **How it showed:** In a unit test, a leader that no majority confirmed answered `OUT_OF_ORDER`. It was not shown on real processes, where a client must reach the old leader within about a second of its waking.
- **Cause:** That refusal waited only for the leader's own log to commit. The successor may have applied the missing message, and clients treat the refusal as final for the first message of a chain.
- **Fix:** It waits until a majority confirms the leader, as a quota's refusal does.
- **Cost:** One more round trip to a follower for each such reply.
- **Test:** `IntakeTest.deposedLeaderDoesNotReportAGapThatItsSuccessorMayHaveFilled`.
