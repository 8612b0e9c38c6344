# A retry's error hid a commit

Found by an independent, model-run test of suspected bugs.

**Symptom.** A commit's reply was lost, and its token was revoked before the retry. The call reported `UNAUTHENTICATED`.

**Cause.** `Call` remembered an unknown outcome only for changes, and not for idempotent requests.

**Fix.** It does so for every request with an effect. The retry's error is the exception's cause.

**Cost and limits.** None.

**Test.** `CommandTargetTest.definiteErrorHadNoEffect`.
