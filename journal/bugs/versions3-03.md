# versions3/03: an import accepts a version that is not deployed yet

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** A converted state was converted again by the later deploy.
- **Cause:** An unknown `module_version` counted as absent.
- **Fix:** An import refuses a number above the newest version.
- **Test:** `LifecycleCommandsTest.importRefusesStatesThatAreOlderThanAnUpgradeOrAReset`.
