# A delayed delete or reset wiped a later lifetime

Found by an independent, model-run test of the clients.

**Symptom.** A delete was delayed while the instance was deleted and created again. It removed the new instance, and succeeded.

**Cause.** After `GENERATION_MISMATCH`, `Admin.changeInstance` read the generation again and repeated the change.

**Fix.** It reads once, and reports the mismatch.

**Cost and limits.** A concurrent deploy or `config set` also starts a lifetime, so it can fail the command. `verify faults` and the audit now count a
mismatch as a change with no effect.

**Test.** `CommandTargetTest.delayedRequestLeavesAReplacementUnchanged`, for `delete instance` and `reset instance`.
