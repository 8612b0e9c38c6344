# sandbox/04: scripts computed wrong BigInts

**Found by.** An independent, model-run test of the sandbox.

**Symptom.** `BigInt.asUintN(64, -1n)` was -1, and `-2n < -39.5` was true.

**Cause.** QuickJS 2025-04-26 gave an unsigned result no limb for its sign, and ordered two negative operands by magnitude.

**Fix.** [The second script engine](../second-script-engine.md) corrects both.

**Cost.** A deployed script must be deployed again.

**Test.** `ScriptConformanceTest`, both methods.
