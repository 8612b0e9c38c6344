# connector-sighup: a connector exited with 0 at SIGHUP

- **Found by:** A model-run review of the fix of [clients8/01](clients8-01.md), of which it is a regression.
- **How it showed:** After SIGHUP, as from a reload or a closed terminal, a connector committed and exited with 0. A supervisor that restarts only after a failure would leave it stopped.
- **Cause:** The JVM runs its shutdown hooks at SIGHUP too, and the hook replaced the status of every signal.
- **Fix:** At SIGHUP a connector commits and exits with 129, as the released builds do. SIGTERM and SIGINT still give 0.
- **Cost:** No supported API gives the signal, so the hook looks for the JVM's thread `SIGHUP handler`. The test shows if a JDK renames it.
- **Test:** `SinkRecoveryTest.exitStatusAfterSighupMakesASupervisorRestartTheConnector`.
