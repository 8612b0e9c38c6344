# user/10: private fields and array properties vanished from script state

**Found by.** An independent, model-run test of users' workflows.

**Symptom.** Totals were 10, 10 instead of 10, 20, with no dead letter.

**Cause.** That of [sandbox/05](sandbox-05.md).

**Fix.** The same.

**Test.** `ScriptTest.failureTrapsWithTheReason`.
