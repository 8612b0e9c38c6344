# backup9/04: a removed module's dead letter runs in a namesake that is reset after a restore

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** After a removal, a deploy, a backup, a restore and a reset, the new module applied the removed module's input.
- **Cause:** The fix of [leads/07](leads-07.md) was incomplete. A restore turned the id of a removed or reset module into "unknown", which cannot be compared with the first id that a later reset records.
- **Fix:** A restore gives such a dead letter an id that precedes every module's.
- **Test:** `BackupRacesTest.deadLetterDoesNotRunInANamesakeThatIsResetAfterARestore`.
