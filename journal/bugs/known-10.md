# A single copy acknowledged messages and catalog changes

- **Found by** an independent, model-run test of the documented limits.
- **Symptom.** After an accepted loss, one node acknowledged 20 messages and then lost its disk.
- **Cause.** The sole survivor was a majority of one.
- **Fix.** A partition that has settled with several replicas serves nothing with one voter. Its leader promotes the first learner that is ready, without waiting for the whole target. Such a catalog refuses every change but those of its nodes, which it needs to get that second voter.
- **Cost and limits.** A partition's reads wait too, until a second node runs, and so does the revocation of a token.
- **Test.** `LossDuringMoveTest.soleSurvivorAcknowledgesNothingUntilItHasASecondVoter` and `DataLossTest.soleSurvivorAcknowledgesNoCatalogChange`.
