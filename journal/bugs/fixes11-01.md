# fixes11/01: a connector exited with 143 if SIGHUP followed SIGTERM

- **Found by:** An independent, model-run test of the fix of [connector-sighup](connector-sighup.md), of which it is a regression.
- **How it showed:** With both signals, as systemd's `SendSIGHUP=yes` sends them, a connector committed but exited with 143, which means that it had not started.
- **Cause:** The shutdown hook found the thread `SIGHUP handler` and kept the JVM's status, which was that of the first signal.
- **Fix:** The hook keeps the status only if neither SIGTERM nor SIGINT is being handled.
- **Cost:** SIGTERM during the commit after SIGHUP now gives 0 too, not 129.
- **Test:** `SinkRecoveryTest.sighupAfterSigtermDoesNotChangeTheExitStatus`.
