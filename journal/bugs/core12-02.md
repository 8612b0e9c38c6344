# core12/02: a reset with an expired idempotency key did nothing

**Found by** an independent, model-run test of the core.

**How it showed.** A reset or delete that reused its `Idempotency-Key` after 13 minutes got 204, and the instance kept its state.

**Cause.** The request's digest is its nonce. The key's claim expires, but a partition keeps its last 1,024 results at any age, and returned the old one. The completion of an import or erasure is stored under its digest too, so a second use that failed halfway was reported as complete.

**Fix.** A new claim logs `RELEASE_NONCE`, which moves any result of that digest to an unused nonce. The result is not deleted, since the count of results decides which change ids have expired.

Mixing the claim's time into the nonce was rejected: a client or gateway of 0.3.0 would compute another nonce for a repeat, and apply it twice. The record fixes those clients too.

**Cost.** About 15 bytes of log for each new claim. It needs cluster version 6.

**Test.** `RepeatedChangeTest.expiredIdempotencyKeyStartsANewChange`.
