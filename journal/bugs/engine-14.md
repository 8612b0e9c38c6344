# engine/14: `on_upgrade` sees an old configuration

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** An idle instance converted with the configuration of the converter's last version, after other keys had seen a newer one.
- **Cause:** A missed conversion runs the last version of its own binary.
- **Tried and failed:** `VersionRules` gave each retained converter the current configuration. That fixed the case on real processes while the configuration kept its format. After a `deploy --config` that changed it, one converter overwrote an idle state with `null`, irreversibly. Another trapped in initialization, so its idle instance could no longer be read. Replays of earlier conversions differed too. The change was not kept.
- **No fix is possible:** Take an idle instance, a converter, and a later binary with a configuration that the converter cannot read, which Pawl cannot detect. Converting before that deploy commits breaks the promise that a rollback finds the instance unchanged. Afterwards, the converter gets the old configuration, which is this bug, or the new one, which damages the state. Skipping it hands the later binary a layout that it does not understand. Refusing the deploy blocks it on any idle key.
- **Cost and limits:** The bug is open. An idle instance converts with the same configuration as a busy one last could. To avoid the case, read the instances before the `config set`.
- **Test:** `ExpiredVersionsTest.missedUpgradeSeesTheCurrentConfiguration`, which is expected to fail.
