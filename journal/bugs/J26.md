# J26: quotas are exceeded or wrongly refused

- **Found by:** A model-run reading of the journal. Its three cases were then run on real processes.
- **Sequences of deleted keys:** With no instance, 73 keys' sequences filled a `state-bytes` of 2,000, and messages were refused. No fix is possible: a sequence applies once however late it is repeated, so each key needs its ranges for as long as the stream exists. Dropping them applies a repeat twice, and not charging them lets one tenant fill the disk.
- **Twice the quota:** One key took 0.99 MB of a backlog of 1 MB, and the other partitions then filled their shares, to 1.9 MB. That is the documented bound. A lender that gave up its share could accept nothing while the borrower is unavailable.
- **A repeated deploy:** It succeeded beyond `module-bytes`, and needs no room in the pool (`ModuleLoadingTest.aRepeatedDeployNeedsNoRoomInThePool`).
- **Test:** `SequencesTest.sequencesOfDeletedInstancesRefuseNoMessage`, expected to fail.
