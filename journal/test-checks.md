# Checks of the last round's tests

These checks were model-run, and independent of the tests' authors.

## Tests that changed since d56cad7b

| Test | Verdict |
|---|---|
| `ClusterCommandsTest` | The second node is right, since [a single copy acknowledges nothing](bugs/known-10.md). But the test no longer showed that the survivor continues alone. It now reads the catalog before that node starts |
| `CommandTargetTest` | Stricter: one more scenario |
| `FatigueSpansModel` | New, and only adds a comparison. It follows the guest line by line, so the expected alert counts remain the only independent check; none was loosened |
| `DiskSpaceTest` | It had lost its only bound on the WAL, which [may now exceed its budget](bugs/storage-04.md) during a catch-up. It now requires the files to return to the budget afterwards. `CatchUpLogTest` checks the new bounds |
| `FileFaultMatrixTest` | Stricter: rows must survive, the flag of lost commits is checked, and at most one segment's entries may go |

The stricter forms showed no bug.

## Tests that had not been seen to fail

Each fix's effect was undone in turn. The named test failed for operator5/01 to 06, clients5/04 and 06, core5/04, J11, leads5/09, engine3/03, 05 and 06, versions3/01 and 04, and memory3/02.
Parts of three fixes could be undone unnoticed:

| Part | New test, which fails without it |
|---|---|
| operator5/02: `--keep` asks the cluster again | `BackupRacesTest.retentionKeepsTheBackupOfARestoreThatHasNoLease` |
| operator5/04: the store carries out the requested purge | `PurgeTest.rowPurgeRemovesDeletedRowsAndKeepsHistory` |
| core5/04: a running follower acts on the note of a stall | None yet: `PartitionFixture` has no follower that becomes the leader |
