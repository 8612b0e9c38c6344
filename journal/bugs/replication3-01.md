# A move without a snapshot lost inputs

- **Found by** an independent, model-run test of the fixes to replication.
- **Symptom.** After a rolling restart and the replacement of every node, replays and rebuilds were incomplete.
- **Cause.** A new replica got its leader's untrimmed log, which lacks the inputs from when that leader was a deferred follower. Only a snapshot started a copy of the history.
- **Fix.** An empty follower starts with a snapshot if the log has entries of an earlier term.
- **Cost and limits.** A small partition's move costs a flush and a snapshot.
- **Test.** `HistoryCopyTest.moveCopiesInputsThatTheLeadersUntrimmedLogLacks`.
