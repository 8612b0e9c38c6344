# One skewed clock and one stopped node halted every partition

- **Found by** an independent, model-run test of the core under faults.
- **Cause.** A silent or demoted node's clock had no vote.
- **Fix.** It keeps its vote while the leader's clock stays trusted and close to its last reading. The status reports skew among the catalog's replicas.
- **Cost and limits.** A restart or a 5 s pause of the leader in that state still halts its partitions, and its drift is not detected.
- **Test.** `FailoverTest.clockStaysTrustedWhenTheOnlyAgreeingPeerStops`.
- **Test of what remains.** `FailoverTest.groupResumesAfterItsLeaderStallsBesideASkewedClockAndADeadNode`, expected to fail.
