# SIGTERM did not end a node whose disk hung

- **Found by** an independent, model-run test of suspected faults.
- **Symptom.** It still ran after 60 s.
- **Cause.** The shutdown hook waited for the storage to close.
- **Fix.** The hook ends after 14.5 s.
- **Cost and limits.** Handovers and demotions get 13 s instead of 15.
- **Test.** `ShutdownHookTest.hookEndsWhileTheStopIsBlocked`.
