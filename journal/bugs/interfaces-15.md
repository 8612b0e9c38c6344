# interfaces/15: a partial import had a retriable status

**Found by** an independent, model-run test of the HTTP API.

**How it showed.** An import with one outdated etag and one line without an etag got 409 `PARTIALLY_APPLIED`. A proxy that repeats after 409 put the second line again, which took a count from 103 back to 100.

**Cause.** `InstanceEndpoints.describeConflicts` always used the cause's status.

**Fix.** As for sends, the status is 424 if any line was imported and the request has no `Idempotency-Key`. The import's other partial failures were already `OUTCOME_UNKNOWN`, which has 424.

**Cost.** A caller that compares the status with 409 must accept 424 too.

**Test.** `AdministrationApiTest.partialImportWithoutAnIdempotencyKeyGetsNoRetriableStatus`.
