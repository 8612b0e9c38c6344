# A failed `source delete` had fenced the producer

Found by an independent, model-run test of the clients.

**Symptom.** The command could not reach one node, and reported `UNAVAILABLE`. The running producer then failed with `SOURCE_FENCED`.

**Cause.** It reported one partition's error after it had raised the epoch in the others. `openSource`, `openSourceGroup` and `evict --all` did the
same.

**Fix.** The command first reads every partition, which has no effect. `PawlClient.collectEffects` awaits all calls of a step, and reports
`OUTCOME_UNKNOWN` if any may have applied.

**Cost and limits.** One more round to all partitions.

**Test.** `CommandTargetTest.definiteErrorHadNoEffect`.
