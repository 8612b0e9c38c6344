# A repeated HTTP change applied twice

Found by a model-run reading of the documents and the code.

**Symptom.** A caller that repeated a reset or a resetting deploy after a lost response wiped the messages in between.

**Cause.** Each HTTP request got a new change id.

**Fix.** A reset or delete of an instance takes an `Idempotency-Key`, which its partition claims as it does a send's (`IdempotentChange`). The catalog
has no such claims, so it could not tell a forgotten key from a new one. There `POST /v1/change-ids` issues an id with the catalog's position, and
deploys, rollbacks and removals take it as `change_id`.

A put, an import, an erasure, `source delete` and the removal of all dead letters have several steps. Their key is claimed first, and `RecordCompletion` stores a result after the last step. A repeat runs no step,
and only looks that result up. The creation of a token takes a `change_id`.

**Cost and limits.** A request with no identity cannot be told from a new one (D16). A repeat cannot finish a first request that failed halfway, and gets `CHANGE_EXPIRED`, as every repeat of those does before cluster version 3.

**Test.** In `AdministrationApiTest`, the tests whose names contain `Repeated`, and `repeatOfAFailedChangeReportsNoSuccess`.
