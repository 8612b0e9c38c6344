# rollback-layouts: a rollback to another layout of the current binary does nothing

- **Found by:** A model-run test of the untried leads, on real processes.
- **How it showed:** Release 0.1.0 deployed a converter as versions 2 and 4, which have [two layouts](operator2-08.md). After the upgrade, `module rollback 2` answered "Nothing changed", and an idle instance was then converted a second time.
- **Cause:** `VersionRules.createRollback` took a rollback to be in force if the binary and configuration were equal.
- **Fix:** It compares the layouts too.
- **Cost and limits:** None.
- **Test:** `VersionRulesTest.rollbackReturnsToAnotherLayoutOfTheCurrentBinary`.
