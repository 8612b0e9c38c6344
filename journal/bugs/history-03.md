# A leader that could not commit ran out of heap

- **Found by** an independent, model-run test of faults under recorded load.
- **Symptom.** It exited after 13 minutes of reconnecting consumers.
- **Cause.** The replies of closed connections stayed at the commit gate after their charges were released.
- **Fix.** That of `bug-history-02.md`.
- **Cost and limits.** The same.
- **Test.** `StalledLeaderTest.longStallFailsTheWaitingActionsAndTheLeaderResumesInItsTerm`.
