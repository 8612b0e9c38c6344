# A restart beside two stopped nodes of six stopped the catalog

- **Found by** an independent, model-run test of the fixes to replication.
- **Symptom.** The catalog had no leader until a stopped node returned. Two crashes beside one stopped node had the same effect.
- **Cause.** After `bug-history-04.md`, six voters never demoted one that had stopped as planned.
- **Fix.** They demote them once every stopping voter has been silent for 2 s.
- **Cost and limits.** A third node that stops within those 2 s still waits for one of the others, which it did not on build b222fc28. The leader cannot tell that case from a stop of the whole cluster, which is more common, so the earlier change was not undone.
- **Test.** `AvailabilityTest.catalogOfSixNodesSurvivesARestartAfterTwoPlannedStops` and `catalogOfSixNodesSurvivesTwoCrashesAfterAPlannedStop`. `catalogOfSixNodesSurvivesARestartImmediatelyAfterTwoPlannedStops` is expected to fail.
