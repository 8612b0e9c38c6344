# leads/07: a removed module's dead letter runs in its namesake

- **Found by:** An independent, model-run test of leads from reading the code.
- **How it showed:** A new module applied an input of the removed module whose name it had.
- **Cause:** A reset and a removal both change the id, and a message may run after a reset, so only timers compared ids.
- **Fix:** A reset continues the version numbers, so a dead letter with another id and a version in the module's own range is from a removed one. From cluster version 3, a reset also records the module's first id, which covers a removal followed by a reset. A backup marks such a dead letter, since a restore replaces the ids. A dead letter without an id is compared by time.
- **Cost and limits:** A removal followed by a deploy and a reset is missed if that reset precedes cluster version 3, or if the dead letter's id is unknown, as from release 0.1.0. No fix is possible there: the catalog and the dead letter are the same as after a plain reset, where the message must run, and refusing both would strand dead letters that the documents let run.
- **Test:** `DeadLettersTest.messageRunsAfterAResetButNotInANamesake`, `BackupRacesTest.restoredDeadLetterRunsAfterAResetButNotInAResetNamesake`, `CommandsTest.resetKeepsTheFirstIdFromClusterVersion3`.

`DeadLettersTest.messageDoesNotRunInANamesakeThatWasResetBeforeClusterVersion3`, expected to fail, shows the first of the missed cases.
