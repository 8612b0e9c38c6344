# engine3/06: a periodic timer ends at a quota

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** Timers that forward and repeat became dead letters while their destination was at `instance-count`.
- **Cause:** The fix of engine/02 trapped their sends to bound the outbox.
- **Fix:** They go on until the tenant's outboxes are 1 MiB past their bound, and then wait.
- **Cost and limits:** While one waits, so do its module's later timers. If only those would free the quota, the pipeline waits until the quota is raised.
- **Test:** `QuotaDeadlockTest.timerThatSendsAndRepeatsWaitsAtTheBoundOfTheOutboxes`.

`QuotaDeadlockTest.expiringTimerFreesTheQuotaBehindAWaitingRepeatingTimer`, expected to fail, shows what remains.
