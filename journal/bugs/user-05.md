# user/05: a 64-bit hash in a script was negative

**Found by.** An independent, model-run test of users' workflows.

**Symptom.** FNV-1a with `BigInt.asUintN(64, ...)` stored negative numbers.

**Cause.** That of [sandbox/04](sandbox-04.md).

**Fix.** The same.

**Test.** `ScriptConformanceTest.edgeCasesMatchNode`.
