# A restart beside two stopped nodes of six stopped the catalog

- **Found by** an independent, model-run test of the fixes to replication.
- **Symptom.** The catalog had no leader until a stopped node returned.
- **Cause.** The first fix of `bug-history-04.md` delayed the demotion of a voter that stops as planned.
- **Fix.** That delay is removed, so planned stops demote as on build b222fc28. The other bug has a different fix.
- **Cost and limits.** See `bug-history-04.md`.
- **Test.** `AvailabilityTest.catalogOfSixNodesSurvivesARestartImmediatelyAfterTwoPlannedStops`.
