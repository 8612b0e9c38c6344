# After six nodes were stopped in turn, one missing node blocked all partitions

- **Found by** an independent, model-run test of faults under recorded load.
- **Symptom.** No partition had a leader after 60 s.
- **Cause.** The planned stops left four catalog voters, whose restart needs both demoted replicas.
- **Fix.** Six voters do not demote one that has announced its stop. No quorum rule changes.
- **Cost and limits.** With two such nodes down, a restart of a third stops the catalog until one returns. A leader that missed the announcement still demotes the silent node, and so does a replacement after `replace-after-seconds`.
- **Test.** `AvailabilityTest.catalogOfSixNodesThatWereStoppedInTurnResumesWithoutTheFirst`.
