# engine/14: `on_upgrade` sees an old configuration

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** An idle instance converted with the configuration of the converter's last version, after other keys had seen a newer one.
- **Cause:** A missed conversion runs the last version of its own binary.
- **Fix:** None. Three designs were examined, and none was built, because each gives a worse result. Running the old binary with the new configuration can trap in initialization or misread it, since `deploy --config` exists to change the format; a conversion cannot be undone. Converting all idle instances before a `config set` commits breaks the promise that a rollback finds them unchanged. Refusing `config set` while one is unconverted blocks it on any idle key.
- **Cost and limits:** The bug is open. An idle instance converts with the same configuration as a busy one last could. To avoid the case, read the instances before the `config set`.
- **Test:** `ExpiredVersionsTest.missedUpgradeSeesTheCurrentConfiguration`, which is expected to fail.
