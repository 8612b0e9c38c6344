# admin6/05: a reconnecting node accepts a revoked token

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** On a slow link, the token read metrics again for over a minute.
- **Cause:** The node's isolation ended at its first contact.
- **Fix:** It ends once the node has the catalog version that its peers announce.
- **Test:** `EnforcementTest.reconnectingNodeNeverAcceptsARevokedToken`.
