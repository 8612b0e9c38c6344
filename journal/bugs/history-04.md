# After six nodes were stopped in turn, one missing node blocked all partitions

- **Found by** an independent, model-run test of faults under recorded load.
- **Symptom.** No partition had a leader after 60 s.
- **Cause.** The planned stops left four catalog voters, whose restart needed both demoted replicas.
- **Fix.** One of the two suffices, so five of six replicas take part, as with six voters. A model of the protocol held with this rule in a million random walks.
- **Cost and limits.** The catalog still waits for any of the four nodes that stopped last, as on build b222fc28. No safe rule avoids that. Four voters commit on three. If the missing voter and two others have committed an entry, and those two return with older disks, the running nodes have exactly the disks of a run with no such entry. Two lost disks are within the promise, so both runs must wait. Not demoting was tried, and caused `bug-replication3-02.md`.
- **Test.** `AvailabilityTest.catalogOfSixNodesThatWereStoppedSlowlyResumesWithoutTheFirst` and `DemotionTest.fourVotersRestartWithOneOfTwoDemotedReplicasButNotWithNone`. `catalogOfSixNodesThatWereStoppedSlowlyResumesWithoutTheLast` is expected to fail.

Since 0.3.0, this wait follows only the reboot of a machine: see [proven restarts](../proven-restarts.md). [The last round](../last-round.md) names the current tests.
