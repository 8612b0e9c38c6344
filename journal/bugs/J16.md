# J16: `on_upgrade` converts a state twice

- **Found by:** A model-run reading of the journal, and then reproduced on real processes.
- **How it showed:** A converter was rolled back with `--force`, and deployed again. An instance that had a message or a read in between was converted twice, and an idle one once. The manual says so. Without `--force`, deploys, rollbacks, kills and a restore repeated no conversion, but see [rollback-layouts](rollback-layouts.md).
- **Cause:** A forced rollback declares that the state has the restored layout, and a callback or read records that.
- **No fix is possible after a callback:** States are opaque. The restored binary may have rewritten the state in its own form, which needs the conversion, or kept the converted form, which must not get it. Likewise, a new binary that exports `on_upgrade` may or may not mean a new layout.
- **Tried and failed for reads:** `Callbacks.prepareRead` left such an instance on its version. That avoided the second conversion, but `instance list --outdated` still listed every instance after the forced rollback, and a put with the generation just read failed with `GENERATION_MISMATCH`. A read must return the current layout, so that its bytes can be put back. The change was not kept.
- **Test:** `ExpiredVersionsTest.readAfterAForcedRollbackRepeatsNoConversion`, expected to fail.
