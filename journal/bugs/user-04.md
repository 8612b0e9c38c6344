# user/04: scripts misread times west of Greenwich

**Found by.** An independent, model-run test of users' workflows.

**Symptom.** `2026-03-04 10:17:42-05:00` became 05:00:42Z.

**Cause.** QuickJS skipped the sign as a separator, and took the offset for a second time of day.

**Fix.** [The second script engine](../second-script-engine.md) reads the offset. A second time or year now gives `NaN`, so `2026-03-32` is no longer a date in 2032, and a fraction's tenth digit is not a field.

**Test.** `ScriptConformanceTest`, both methods.
