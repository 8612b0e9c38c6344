# clients2/10: an expiring token creates a permanent one (D25)

- **Found by:** An independent, model-run test of the clients and connectors.
- **How it showed:** An admin token with a lifetime of 5 s created one without a lifetime, which removed a stream after the first had expired.
- **Cause:** A new token's lifetime is not limited by that of its creator.
- **Fix:** The catalog refuses a token that would outlive the caller's, with `PERMISSION_DENIED`. Shortening the lifetime was rejected: devices would lose their tokens later, with no warning.
- **Limit:** A cluster-wide admin token that expires can still restore a backup with its tokens.
- **Test:** `AdministrationCommandsTest.expiringTokenCreatesNoPermanentToken`.
