# The loss of one of three uneven zones stopped the catalog

- **Found by** an independent, model-run test of overrides, moves and zones.
- **Symptom.** Zones of 3, 1 and 1 nodes had five voters.
- **Cause.** The number of voters followed from the number of nodes.
- **Fix.** The planner takes the largest of 6, 5 and 3 voters of which a majority survives each zone.
- **Cost and limits.** Such a catalog tolerates one failed node instead of two.
- **Test.** `VoterPlannerTest.majorityOfTheCatalogSurvivesEachZone`.
