# clients2/10: an expiring token creates a permanent one (D25)

- **Found by:** An independent, model-run test of the clients and connectors.
- **How it showed:** An admin token with a lifetime of 5 s created one without a lifetime, which removed a stream after the first had expired.
- **Cause:** A new token's lifetime is not limited by that of its creator.
- **State:** Open; no fix was tried. When an admin token expires, revoke the tokens that it has created.
- **Test:** `AdministrationCommandsTest.expiringTokenCreatesNoPermanentToken`, expected to fail.
