# Six nodes in uneven zones did not restart without one

- **Found by** an independent, model-run test of the fixes to replication.
- **Symptom.** With zones of 4, 1 and 1 nodes, a full restart without one node left every group waiting for it.
- **Cause.** Since `bug-core-04.md`, that catalog has three voters. Fewer than five confirmed their membership with every node.
- **Fix.** Five nodes that have a catalog confirm it without one other, whether or not they vote.
- **Cost and limits.** The catalog still waits for each of its three voters, which it did not on build b222fc28. No set of voters avoids both that and `bug-core-04.md`. To survive the large zone, the two other nodes must commit alone; a restart without one of them then loses their entries if the other has an old disk. Six voters would lose acknowledged changes with that zone, which is worse than a wait that `proceed-without` ends.
- **Test.** `AvailabilityTest.catalogOfSixNodesInUnevenZonesResumesWithoutOne`. `PlacementTest.catalogHasTheMostVotersThatSurviveTheLossOfEachZone` compares the planner with an exhaustive search. `catalogOfSixNodesInUnevenZonesResumesWithoutAVoter` is expected to fail.

Since 0.3.0, this wait follows only the reboot of a machine: see [proven restarts](../proven-restarts.md). [The last round](../last-round.md) names the current tests.
