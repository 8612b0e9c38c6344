# One recovering replica froze a disk's mark

- **Found by** an independent, model-run test of faults under recorded load.
- **Symptom.** A plain `proceed-without` accepted an old disk, and lost messages.
- **Cause.** The mark rose only once every replica was normal, while the others acknowledged.
- **Fix.** From cluster version 3, such a mark lists the groups to which it applies. A mark for all groups would have made the true disk look old after a start with the wrong one.
- **Cost and limits.** A mark carries up to one id per replica while its node recovers.
- **Test.** `OldDiskTest.markRisesWhileOneReplicaCannotRecover`.
