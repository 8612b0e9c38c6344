# A commit reported no effect after it had dropped outputs

Found by an independent, model-run test of suspected bugs.

**Symptom.** With two of five nodes down, a commit got `UNAVAILABLE`, and most of the outputs were dropped.

**Cause.** `CursorCommitter` passed on one partition's error.

**Fix.** It uses `PawlClient.collectEffects`.

**Cost and limits.** None.

**Test.** `CommandTargetTest.definiteErrorHadNoEffect`, for both commits.
