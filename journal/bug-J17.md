# A repeated HTTP change applied twice

Found by a model-run reading of the documents and the code.

**Symptom.** A caller that repeated a reset or a resetting deploy after a lost response wiped the messages in between.

**Cause.** Each HTTP request got a new change id.

**Fix.** A reset or delete of an instance takes an `Idempotency-Key`, which its partition claims as it does a send's (`IdempotentChange`). The catalog
has no such claims, so it could not tell a forgotten key from a new one. There `POST /v1/change-ids` issues an id with the catalog's position, and
deploys, rollbacks and removals take it as `change_id`.

**Cost and limits.** A request with no identity cannot be told from a new one. The creation of a token, `source delete`, a put, an import and an
erasure take none, and keep status 424.

**Test.** `AdministrationApiTest.resetThatIsRepeatedWithItsIdempotencyKeyAppliesOnce` and `changeThatIsRepeatedWithItsChangeIdAppliesOnce`.

`AdministrationApiTest.erasureThatIsRepeatedWithItsIdempotencyKeyAppliesOnce`, expected to fail, shows that an erasure refuses an `Idempotency-Key`, with status 400.
