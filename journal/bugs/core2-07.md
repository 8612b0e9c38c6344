# One skewed clock and one stopped node halted every partition

- **Found by** an independent, model-run test of the core under faults.
- **Cause.** A silent or demoted node's clock had no vote.
- **Fix.** It keeps its vote while the leader's clock stays trusted and close to its last reading. The status reports skew among the catalog's replicas.
  A pause of the leader does not interrupt that trust.
- **Cost and limits.** The leader's drift in that state is not detected. Its restart still halts its partitions, and no safe rule avoids that: two clocks that differ look the same whichever is wrong. A stored agreement
  does not help, since a restarted machine's clock may have been stepped, and no monotonic clock spans the restart to show that.
- **Test.** `FailoverTest.clockStaysTrustedWhenTheOnlyAgreeingPeerStops` and `groupResumesAfterItsLeaderStallsBesideASkewedClockAndADeadNode`.
- **Test of what remains.** `FailoverTest.groupResumesAfterItsLeaderRestartsBesideASkewedClockAndADeadNode`, expected to fail.

Since 0.3.0, this wait follows only the reboot of a machine: see [proven restarts](../proven-restarts.md). [The last round](../last-round.md) names the current tests.
