# change-expired-after-loss: the simulator rejects a correct `CHANGE_EXPIRED`

- **Found by:** `pawl verify simulate --data-loss`, with seeds 3070139 and 3090223.
- **How it showed:** After an accepted loss, the catalog answered `CHANGE_EXPIRED` after only 12 and 40 changes, which violated `NO_UNEXPECTED_ERROR`.
- **Cause:** The check was wrong. A history epoch may begin with a fetched copy of the catalog, which has the effects of changes but not their results, so `CopyAdoption.expireEarlierChanges` refuses every earlier change.
  The code keeps its meaning: the refused attempt has no effect, and the refusal is not final, so a client whose earlier attempt had no answer reports `OUTCOME_UNKNOWN`.
- **Fix:** `UnreliableCalls.checkExpiry` also allows the refusal if the group is the catalog and the change's id is from an earlier history epoch. `docs/limits-and-errors.md` names the case.
- **Tests:** Both seeds are in `SimulationTest.keepsEveryInvariantAcrossAcceptedLosses`. `DataLossTest.fetchedCatalogKeepsItsBinariesAndAppliesNoChangeTwice` requires the refusal.
