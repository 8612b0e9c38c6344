# core8/08: timers fire while full dead letters refuse clients, if a forwarded message waits

- **Found by:** An independent, model-run reading of the core, confirmed on a real node.
- **How it showed:** Dead letters were full, and a forwarded message waited for `instance-count`. All reports of a key were refused, and its silence timer raised a false alert. Without the waiting message, the timer paused.
- **Cause:** The fix of [engine/02](engine-02.md) lets a tenant's timers go on while an acknowledged input waits for a quota that they free. The same holds while full outboxes refuse clients. One timer can both raise the alert and free the quota, so the promises that retried messages go first and that a pipeline drains then conflict.
- **Tried and failed:** Pausing timers whenever dead letters refuse clients deadlocked 8 of the 60 random pipelines, since resubmissions wait for the same quota. Letting timers go on only after a refused resubmission passed those, but the pipeline then stopped until someone resubmitted, and each refused resubmission let the alerts fire again. Admitting the clients' messages that neither trap nor send had [failed before](engine6-02.md).
- **Test:** `QuotaDeadlockTest.timerWaitsWhileDeadLettersRefuseItsKeyAndAForwardedMessageWaits` is expected to fail. Both attempts failed `QuotaDeadlockTest.timerFreesTheQuotaOfAForwardedMessageWhileDeadLettersAreFull`.
