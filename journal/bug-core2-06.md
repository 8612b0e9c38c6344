# A survivor discarded acknowledged messages of its own log

- **Found by** an independent, model-run test of overrides and old disks.
- **Symptom.** Twenty messages that its lost successor had acknowledged were gone.
- **Cause.** A deposed leader dropped its uncommitted entries at a new epoch, so that no id is reused.
- **Fix.** A partition keeps them, since each term's skip protects its ids (`bug-core2-15.md`).
- **Cost and limits.** The catalog still drops them, because no term skips a module's version numbers.
- **Test.** `OverrideTest.staleLeadersUncommittedCommandsAreKept`.
- **Test of what remains.** `DataLossTest.deposedCatalogLeaderKeepsAChangeThatItsLostSuccessorCommitted`, which is expected to fail.
