# After six nodes were stopped in turn, one missing node blocked all partitions

- **Found by** an independent, model-run test of faults under recorded load.
- **Symptom.** No partition had a leader after 60 s.
- **Cause.** The planned stops left four catalog voters, whose restart needs both demoted replicas.
- **Fix.** Six voters do not demote one that has announced its stop, until every stopping voter has been silent for 2 s (`bug-replication3-02.md`). No quorum rule changes.
- **Cost and limits.** Stops with more than 2 s between them still leave four voters. A leader that missed the announcement still demotes the silent node, and so does a replacement after `replace-after-seconds`.
- **Test.** `AvailabilityTest.catalogOfSixNodesThatWereStoppedInTurnResumesWithoutTheFirst`.
- **Test of what remains.** `AvailabilityTest.catalogOfSixNodesThatWereStoppedSlowlyResumesWithoutTheFirst`, which is expected to fail.
