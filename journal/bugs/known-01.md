# Two old disks lost messages although marks proved their age

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** The state had 30 of 50 messages, and the status was healthy.
- **Cause.** Only the override and the status read the marks.
- **Fix.** A starting node asks its witnesses, and sets the lost-data flag of the replicas that are proven old. It keeps a limit for each witness that has not answered, so late evidence survives further restarts. The simulator found two faults in the first version, both of which flagged an intact disk: a mark was sent before its witness's limit was removed, and a recovered disk was proven old again if it crashed within a second.
- **Cost and limits.** Two provably old disks wait for the operator even if the third replica has everything. A restart of most voters takes up to 1 s longer while a witness is down. If no running witness has a newer mark, the loss is still silent: such disks equal those of a power loss, so no fix is possible (W2 in `bug-D4.md`).
- **Test.** `OldDiskTest.twoOldDisksWaitUntilTheCurrentOnesReturn`.
- **Test of what remains.** `OldDiskTest.twoOldDisksWaitIfTheirOnlyWitnessHasLostItsDisk`, which is expected to fail.
