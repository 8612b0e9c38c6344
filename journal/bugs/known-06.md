# A delete at a quota had no condition

Found by an independent, model-run test of the known issues.

**Symptom.** A delayed delete of an unconverted instance removed a later lifetime.

**Cause.** The read of the generation needed a conversion, which the quota refused. The client then sent no condition.

**Fix.** `GetInstance.omitsState` returns the generation without that conversion. The client never drops the condition.

**Cost and limits.** A leader of cluster version 2 still refuses the read, and the command then fails with `QUOTA_EXCEEDED`.

**Test.** `CommandTargetTest.delayedDeletionAtAQuotaLeavesALaterLifetimeUnchanged`.
