# operator2/08: the upgrade from 0.1.0 skips a pending conversion

- **Found by:** An independent, model-run test of backups and upgrades.
- **How it showed:** A converter was deployed, reverted by a new binary, and deployed again. An idle state ended as 7,007 instead of 14,000.
- **Cause:** Every return to a binary counted as a rollback, here within one layout.
- **Fix:** In format 1, a converter that returns after another binary of its layout starts a layout, as release 0.1.0 documented. Such a binary has two layouts, so a deploy takes its last, and each layout keeps its converter.
- **Cost and limits:** Such an `on_upgrade` must check the state's format, as under 0.1.0. An instance that build b222fc28 has already moved stays as it is. Until the stream's row is rewritten, nodes of that build derive the earlier layouts. An idle instance of a withdrawn layout still gets its own version as the argument.
- **Test:** `VersionRulesTest.converterOfFormat1ThatReturnsAfterAnotherBinaryOfItsLayoutStartsALayout`.
