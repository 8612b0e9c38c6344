# admin6/03: a revocation before cluster version 3 is forgotten

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** A restore at cluster version 3 revived a token that had been revoked at version 2.
- **Cause:** b222fc28 keeps no trace of a revocation, and cannot read the row that does.
- **State:** Open. Not tried: record a tenant's live tokens at its removal, and restore only those in that cluster.
- **Test:** `CommandsTest.revocationBeforeClusterVersion3IsRemembered`, expected to fail.
