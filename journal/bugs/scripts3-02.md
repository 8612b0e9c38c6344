# scripts3/02: one wrong time cancelled a break

**Found by.** An independent, model-run test of the changes to the script engine and the examples.

**Symptom.** With reports over 60 s apart, a driving report whose wrong time fell inside a break caused a false `driving_limit`. The fix of user/11 introduced this.

**Cause.** The standing vehicle's reports on both sides confirmed its time.

**Fix.** Neighbors confirm a single driving report only if one of them drives. Two consecutive reports of a standing vehicle also remove a driving one between their times.

**Test.** `DetectorExamplesTest.wrongTimeInsideABreakDoesNotEndIt`.

**What remains.** [wrong-times-in-break](wrong-times-in-break.md).
