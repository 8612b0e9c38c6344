# Instances trapped after a loss undid a deploy

- **Found by** an independent, model-run test of accepted losses and clocks.
- **Symptom.** 40 of 60 intact instances made dead letters, also after a new deploy.
- **Cause.** An instance records its version, but not its layout, which was lost with the version.
- **Fix.** From cluster version 3, the entry that gives a version its first instance in a partition also stores that version's layout (`VersionLayouts`). An instance of a lost version passes unchanged to the newest version of that layout. If the layout was lost too, the next deploy of its binary takes the instance, with no second `on_upgrade`.
- **Cost and limits.** About 14 bytes for each version in use, in each partition. States of a lost layout still make dead letters until that deploy, since no code can read them. A backup does not carry the layout of a lost version.
- **Test.** `VersionsTest.instanceOfALostConfigurationChangeAppliesMessages` and `repeatedDeployTakesTheInstancesOfItsLostVersionUnchangedAfterARestart`.
