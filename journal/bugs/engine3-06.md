# engine3/06: a periodic timer ends at a quota

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** Timers that forward and repeat became dead letters while their destination was at `instance-count`.
- **Cause:** The fix of engine/02 trapped their sends to bound the outbox.
- **Fix:** They go on until the tenant's outboxes are 1 MiB past their bound, and then wait. Meanwhile a `WakeupCursor` passes them, and fires the module's later timers.
- **Cost and limits:** Each waiting timer runs once more than it fires. An instance's own timers stay in order, so its later ones wait too.
- **Test:** `QuotaDeadlockTest.timerThatSendsAndRepeatsWaitsAtTheBoundOfTheOutboxes`, `QuotaDeadlockTest.expiringTimerFreesTheQuotaBehindAWaitingRepeatingTimer`.
