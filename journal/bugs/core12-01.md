# Stopping a rollout gave its version other keys

- **Found by** an independent, model-run test of the core. A rollout of layout 2 reached 50% and was aborted. A corrected binary got 1%, trapped on 7 of 1,000 keys, and was stopped. Then 533 keys trapped, and no rollback helped.
- **Cause.** An instance that is left behind runs the last version of its layout. A running rollout hides its version from the other keys, but an ended one did not.
- **Fix.** An abort or stop marks the version, from cluster version 6. `ModuleDefinition.findSuccessor` passes over marked versions, and is now the one rule for callbacks, the retirement of versions and the retention of their code.
  A rollback to a marked version is a new, unmarked one.
- **Rejected.** The last rollout names such a version, but the next one overwrites it. A version that a rollback follows is no sign either: after a full deploy, idle instances must pass to it as busy ones did.
  Moving the share back to the earlier version of the layout would make an instance's version number fall, which history and dead letters do not expect.
- **Cost.** One field of a version. Each aborted version that still has instances keeps its code.
- **Tests.** `RolloutCommandsTest.abortedVersionTakesNoInstanceThatAnEarlierRolloutLeftBehind` and `VersionRulesTest.abortedVersionsKeepTheCodeOfEarlierOnesOfTheirLayout`.
