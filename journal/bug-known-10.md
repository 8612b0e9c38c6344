# A single copy acknowledged messages

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** After an accepted loss, one node acknowledged 20 messages and then lost its disk.
- **Cause.** The sole survivor was a majority of one.
- **Fix.** A partition that has settled with several replicas serves nothing with one voter. Its leader promotes the first learner that is ready, without waiting for the whole target.
- **Cost and limits.** Reads wait too, until a second node runs; beside spare nodes, for `replace-after-seconds`. The catalog still commits on one copy, because it must add that node.
- **Test.** `LossDuringMoveTest.soleSurvivorAcknowledgesNothingUntilItHasASecondVoter`.
- **Test of what remains.** `DataLossTest.soleSurvivorAcknowledgesNoCatalogChange`, which is expected to fail.
