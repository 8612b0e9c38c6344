# suspects/13 (recorded/W3): `cluster status --wait` succeeds while a module's code is lost

- **Found by:** An independent, model-run test of release 0.3.0, and again by a model-run test of suspected bugs.
- **How it showed:** After a flipped bit in the only copy of a binary, the command printed the problem and exited with 0, while sends timed out.
- **Cause:** The wait looked only at replicas, and the status had the lost modules only as text.
- **Fix:** The status has `hasLostCode`, and the command then exits with 3. A rolling restart can tell that from a timeout, and go on.
- **Not changed:** `/readyz` stays 200. Lost code is lost on every node, so a load balancer would drop them all, for all tenants, and with them the deploy that repairs it.
- **Cost:** A script that stops at any failure now stops at one tenant's lost module.
- **Test:** `ClusterCommandsTest.waitFailsWhileTheCodeOfAModuleIsLost`.
