# A node that died during a move was not demoted

- **Found by** an independent, model-run test of faults under recorded load.
- **Symptom.** A later restart of another node stopped the partition.
- **Cause.** Demotion waits until the move has settled, which waited for the dead node.
- **Fix.** A move settles once a majority has its final membership and the others are silent. The rule of demotion is unchanged. It relies on the catalog's record, which supersedes old disks, and not on what the dead node knows; the replication simulator has always settled at the first commit.
- **Cost and limits.** The former replica is deleted while the group has two running copies.
- **Test.** `AvailabilityTest.nodeThatDiesDuringMovesIsDemotedSoThatAnotherCanRestart`.
