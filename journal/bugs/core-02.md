# A learner with a partial log kept its partition leaderless

- **Found by** an independent, model-run test of overrides, moves and zones.
- **Symptom.** Every `--accept-data-loss` succeeded without effect.
- **Cause.** The learner counted as a survivor, so the partition could not start empty. But its log ended in a membership from before it joined, with which it may not campaign.
- **Fix.** After an accepted loss, such a log campaigns among the settled voters (`QuorumRules.getCampaignElectorate`), always in a new epoch. Leaving it out of the survivors would have discarded its entries.
- **Cost and limits.** None known.
- **Test.** `LossDuringMoveTest.groupContinuesFromTheNewestLogAtEveryStep`.
