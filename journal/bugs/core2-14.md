# The old disk of a sole survivor overwrote two intact replicas

- **Found by** an independent, model-run test of overrides and old disks.
- **Symptom.** The state had 2 of 10 messages after a full restart.
- **Cause.** Regaining its voters changed no assignment, so nothing superseded the membership of one voter.
- **Fix.** The controller marks a reduced partition as moving, so it settles with a higher version. Disk marks now expose most such disks too.
- **Cost and limits.** The status counts such a partition as moving.
- **Test.** `DataLossTest.oldDiskOfASoleSurvivorDoesNotOverwriteTheRepairedPartition`.
