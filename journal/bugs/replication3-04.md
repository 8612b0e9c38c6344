# Nodes of build b222fc28 took 15 s to stop during an upgrade

- **Found by** an independent, model-run test of the fixes to replication.
- **Symptom.** In a rolling upgrade of six nodes, each stop after the first ran into its timeout.
- **Cause.** The node waited for a demotion that the upgraded leader no longer made (`bug-history-04.md`).
- **Fix.** Six voters delay that demotion only from cluster version 3.
- **Cost and limits.** Until then, stops in turn leave four voters, as on build b222fc28.
- **Test.** `AvailabilityTest.sixVotersOfAMixedClusterDemoteAStoppingNodeBeforeItExits`.
