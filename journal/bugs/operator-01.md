# `set-address` for a copy changed the original

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** The original registered a node of the copy, and applied its messages.
- **Cause.** The copy's `client.properties` still listed the original, and any node with a catalog leader was used.
- **Fix.** With `--data-dir`, the command polls only the nodes' configured addresses, and drops the others from that file. It refuses a list in which one node id answers twice.
- **Cost and limits.** None known.
- **Test.** `ClusterCommandsTest.copyOnOtherPortsNeverReachesTheOriginal`.
