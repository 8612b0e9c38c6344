# A repeated HTTP change applied twice

Found by a model-run reading of the documents and the code.

**Symptom.** A caller that repeated a resetting deploy after a lost response wiped the messages in between.

**Cause.** Each HTTP request got a new change id.

**Fix.** `POST /v1/change-ids` issues one, and deploys, rollbacks and removals take it as `change_id`. Instances already have `if_generation`. A key
that the caller chooses was rejected: without the catalog's position, a forgotten result cannot be told from a new request.

**Cost and limits.** A request with no identity cannot be told from a new one. The creation of a token, `source delete`, an import and an erasure take
no id, and keep status 424.

**Test.** `AdministrationApiTest.changeThatIsRepeatedWithItsChangeIdAppliesOnce`.
