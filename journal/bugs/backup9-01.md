# backup9/01: a restore runs a rollout on every idle key

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** An accepted loss undid a promotion and a later deploy. After a backup and a restore, 200 of 200 idle keys ran the binary of a rollout at 10%.
- **Cause:** A regression of [loss6/03](loss6-03.md), whose restore repeats the current version. The plan for the keys outside a rollout dropped only the last version, so it still ended at the rollout's binary.
- **Fix:** That plan ends at the rollout's previous version. A search for other uses of adjacent numbers found one: the retirement of old versions took `firstKept - 1` for a version, and could convert an instance early if that number was lost. It now finds the preceding version.
- **Test:** `ActiveModuleTest.keyOutsideARestoredRolloutAdoptsThePreviousVersion` and `conversionDueToAKeptVersionWaitsIfTheNumberBeforeItIsLost`.
