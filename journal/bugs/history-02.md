# A waiting partition stopped reads of healthy ones

- **Found by** an independent, model-run test of faults under recorded load.
- **Symptom.** Replies stayed at the commit gate, and used up the tenant's pool.
- **Cause.** Followers that answered without confirming anything kept the leader serving.
- **Fix.** After 5 s without progress, the state machine loses its leadership, which fails all that waits. The replica keeps its term: stepping down would abort the snapshot that a recovering voter may need.
- **Cost and limits.** A group whose commits each take over 5 s acknowledges nothing.
- **Test.** `StalledLeaderTest.longStallFailsTheWaitingActionsAndTheLeaderResumesInItsTerm`.
