# clients8/01: a sink that got SIGTERM during its start seemed to have committed

- **Found by:** An independent, model-run test of the clients, connectors and examples.
- **How it showed:** After a stop that failed, an operator started the sink and stopped it within 0.4 s. It exited with 143, as after a commit, and a sink under a new name then wrote 202 records for 102 outputs.
- **Cause:** A JVM that has no shutdown hook yet also exits with 143.
- **Fix:** A connector exits with 0 after it has committed at SIGTERM, so no other status stands for a commit.
- **Cost:** A script that expects 143 must accept 0. The changelog lists this.
- **Test:** `SinkRecoveryTest.exitStatusAfterACommitDiffersFromThatOfAnUnhandledSigterm`.
