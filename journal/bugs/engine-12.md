# engine/12: an import stores states under the wrong layout

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** During a 50% rollout, 11 of 20 imported states were later converted although they had the new layout.
- **Cause:** A put's bytes had no layout. A deploy during an import, or between an export and its import, had the opposite effect.
- **Fix:** A put names the layout at the command's start, or each state's `module_version`, and is refused if the key runs another. Converting instead would corrupt a file that was converted offline and kept that field. `RolloutTest` had asserted the ambiguous put, and now names the version.
- **Cost and limits:** A file whose `module_version` is stale, or from another module, may need editing. A version that the module does not know is not checked. Nodes of cluster version 2 check nothing.
- **Test:** `RolloutTest.putStateMustHaveTheLayoutOfItsKey`, `LifecycleCommandsTest.importRefusesStatesThatAreOlderThanAnUpgradeOrAReset`.
