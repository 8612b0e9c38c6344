# operator2/06: an identical retry is rejected after the upgrade from 0.1.0

- **Found by:** An independent, model-run test of backups and upgrades.
- **How it showed:** A retry with its `Idempotency-Key` got status 422, with three applied messages listed as rejected.
- **Cause:** The claim's digest covers the payloads' bytes, from which HTTP now removes JSON whitespace.
- **Fix:** After a mismatch, the node claims the key again with the payloads as written.
- **Test:** `AdministrationApiTest.retryMatchesAClaimOfAPayloadWithWhitespace`. It creates the old claim with a string payload, and does not run 0.1.0.
