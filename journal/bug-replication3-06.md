# Six nodes in uneven zones do not restart without one (open)

- **Found by** an independent, model-run test of the fixes to replication.
- **Symptom.** With zones of 4, 1 and 1 nodes, a full restart without one node left every group waiting for it.
- **Cause.** Since `bug-core-04.md`, that catalog has three voters. Fewer than five confirm their membership with every node.
- **Fix.** None has been tried. Six voters would restart, but the loss of the large zone would stop them, and could lose catalog changes. That is worse, so the earlier change stays.
- **Cost and limits.** `pawl cluster proceed-without` ends the wait. Three zones of at least two nodes avoid it.
- **Test.** `AvailabilityTest.catalogOfSixNodesInUnevenZonesResumesWithoutOne`, which is expected to fail.
