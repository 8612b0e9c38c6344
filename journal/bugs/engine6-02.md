# engine6/02: timers fire while full dead letters refuse messages

- **Found by:** An independent, model-run test of the fixes to the engine.
- **How it showed:** All 71 heartbeats of a forwarding module were refused, and its silence timer raised a false alert.
- **Cause:** The second fix of engine/06 refused messages that send at one share, but paused timers only at three.
- **Fix:** That fix was reverted.
- **Test:** `TenantIsolationTest.fullDeadLettersRefuseIntakeAndPauseTimersButAreNeverDropped`.
