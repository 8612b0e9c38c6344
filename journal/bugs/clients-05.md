# A delayed deploy replaced a namesake

Found by an independent, model-run test of the clients.

**Symptom.** A delayed `module deploy --reset-state` wiped a module that had taken the name. `CommandTargetTest` showed the same for a promotion, an
abort, `--replace-default` and `source delete`, and that a delayed deploy created a removed stream or module again.

**Cause.** The catalog refused with `CHANGE_EXPIRED`, after which the client began again with new targets. Other commands read their target before
they got a change id.

**Fix.** The refusal is `GENERATION_MISMATCH`, and a change that begins again keeps its first targets. A deploy's change id says whether its stream
and module existed. Commands get the id before they read. `source delete` fences only the epoch that it first read.

**Cost and limits.** Of two concurrent first deploys with different binaries, or two concurrent resets, one fails. Concurrent deploys of one binary
still succeed. The simulator and the audit accept the new refusal as one with no effect.

**Test.** `CommandTargetTest.delayedRequestLeavesAReplacementUnchanged`.
