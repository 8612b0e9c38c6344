# Ids can repeat after two accepted losses

- **Found by** an independent, model-run reading of the documents.
- **Symptom.** After a loss of every disk that knew of the previous accepted loss, ids and version numbers were issued again.
- **Cause.** Within 12 days of a still earlier override, the floor of ids did not depend on the time, so both epochs had the same. The floor of version numbers rose only every 1,024 s.
- **Fix.** Both floors now always rise by one per second.
- **Cost and limits.** Version numbers after a loss have eight digits. Ids still repeat if the forgotten epoch used more than one per second, or the clock was set back (J7 b and c). No choice of a floor prevents that: the surviving disks and the clock are the same however many ids were used. Only a limit on the rate of allocation would, and 31 bits allow one per second for 68 years, at which a restore of 3,000 tenants would take hours. Wider ids would break every released client. The version number of a former leader's unreplicated deploy can repeat too, now only if that leader crashed before it stepped down (`bug-loss6-02.md`). Its disk is then the same as if it had confirmed the deploy itself, in which case the instances of that number need that binary. No fix of that case was tried in code.
- **Test.** `DataLossTest.idsOfAForgottenEpochAreNotReusedAfterAnEarlierLoss`. `idsOfAForgottenEpochThatAllocatedOverOnePerSecondAreNotReused` and `unreplicatedDeployOfACrashedLeaderDoesNotTakeAConfirmedVersionNumber` are expected to fail.

Release 0.3.0 fixes both remainders; see [incarnations](../incarnations.md) and [decisions](../catalog-decisions.md).
