# wrong-times-in-break: consecutive wrong times end a break

**Found by.** Reading the code for the fix of scripts3/02.

**Symptom.** Two driving reports whose wrong times fall inside a break cause a false `driving_limit`, if the break has no reports or is already over.

**Cause.** They confirm each other, and no later report contradicts them.

**Status.** Open, with no fix tried. A short drive that is delivered out of order has the same times and speeds; the odometer could tell them apart.

**Test.** `DetectorExamplesTest.consecutiveWrongTimesInsideASilentBreakDoNotEndIt`, an expected failure.
