# An old consumer's commit moved a new subscription

Found by an independent, model-run test of suspected bugs.

**Symptom.** A subscription was deleted and created again under a consumer. Its next commit dropped all of the new subscription's outputs.

**Cause.** Reads and commits named the subscription only by its name.

**Fix.** A page of outputs has the subscription's id. The consumer sends it with every later read and commit, and the partition checks it. A cursor
has it too, in bits that earlier releases ignore, so a commit over HTTP is checked as well.

**Cost and limits.** To commit a cursor that was read under no subscription or another one, the client first asks the catalog's leader.

**Test.** `CommandTargetTest.delayedRequestLeavesAReplacementUnchanged`, for both commits.
