# core2/05: instances trap after a loss undoes a change of configuration

- **Found by:** An independent, model-run test of accepted losses and clocks.
- **How it showed:** 40 of 60 intact instances made dead letters, also after a new deploy.
- **Cause:** An instance records its version, but not its layout, which was lost with the version.
- **State:** Open. `rollback --force` or a rebuild recovers the instances.
- **Test:** `VersionsTest.instanceOfALostConfigurationChangeAppliesMessages`, expected to fail.
