# wrong-times-in-break: consecutive wrong times end a break

**Found by.** Reading the code for the fix of scripts3/02.

**Symptom.** Two driving reports whose wrong times fall inside a break cause a false `driving_limit`, if the break has no reports or is already over.

**Cause.** They confirm each other, and no later report contradicts them.

**Fix.** A span has its odometer readings. One whose reading belongs elsewhere in the trip does not interrupt a break, for up to half of the break.

**Cost and limits.** The state grows to at most 20 KiB. With a constant odometer, such reports equal those of a short drive that is delivered out of order. Wrong times still leave a silence where they belong, which counts as rest above 16 minutes.

**Tests.** `DetectorExamplesTest.consecutiveWrongTimesInsideASilentBreakDoNotEndIt` and `consecutiveWrongTimesDoNotEndABreakThatIsAheadOrOver`.
