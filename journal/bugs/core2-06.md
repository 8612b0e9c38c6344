# A survivor discarded acknowledged entries of its own log

- **Found by** an independent, model-run test of overrides and old disks.
- **Symptom.** Twenty messages that its lost successor had acknowledged were gone. Catalog changes were lost in the same way.
- **Cause.** A deposed leader dropped its uncommitted entries at a new epoch, so that no id is reused.
- **Fix.** Every group keeps them, except as in `bug-loss6-02.md`, since each term's skip protects its ids (`bug-core2-15.md`).
- **Cost and limits.** No term skips a module's version numbers. If the kept entries have a deploy that the lost successor never received, and that successor deployed another binary, both have one number. That was already so for a leader that had crashed; `bug-C6.md` lists it.
- **Test.** `OverrideTest.staleLeadersUncommittedCommandsAreKept`, `DataLossTest.deposedCatalogLeaderKeepsAChangeThatItsLostSuccessorCommitted` and `formerLeadersUnreplicatedChangeDoesNotGetItsLostSuccessorsId`, which replaces a test that asserted the drop.
