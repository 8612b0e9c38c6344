# An accepted loss repeats a reset as a removal, and a removal as a reset

- **Found by:** An independent, model-run test of the fix of [faults/05](faults-05.md), before its release.
- **How it showed:** A module that had had a reset before its backup was restored and reset again. After an accepted loss of that deploy, the catalog removed the module. And a removed module ran again from empty states, if an older module of its stream had been reset since its creation.
- **Cause:** A partition has no names, and inferred which change had dropped a module from the `firstId` of the remaining ones. A restore drops that id, and the range from it to a module's present id includes other modules.
- **Fix:** The catalog lists a module's removal until the partitions have noted it, like a revocation. A partition itself notes only that the instances are gone, which alone is repeated as a reset.
- **Cost:** Two short records per partition for a module's removal, instead of one.
- **Test:** `CatalogLossTest.removalOfAModuleIsRepeatedAsARemoval` and `resetOfAModuleThatWasResetBeforeItsRestoreIsRepeatedAsAReset`.
