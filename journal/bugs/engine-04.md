# engine/04: the collector runs the newest conversion

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** 20 of 20 idle instances passed through a faulty `on_upgrade` that was rolled back after 5 s.
- **Cause:** The collector compared a layout with a version number, but a binary that is deployed again has an old layout.
- **Fix:** It converts only to a layout that every kept version, and the one before them, descends from. It also leaves a kept version's forced rollback unapplied, which had the same mistake.
- **Cost and limits:** None.
- **Test:** `ExpiredVersionsTest.collectorRunsNoUpgradeOfARedeployedBinary`, `ExpiredVersionsTest.collectorAppliesNoRecentForcedRollback`.
