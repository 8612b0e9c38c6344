# features/03 and features/05: a rebuild's conversion ignores its record

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** `rebuild --since --config recorded` stored 33 for 23, and asked for no confirmation without `--config`. With unchanged code, a conversion got other random values, and the timer that it set fired inside the rebuild.
- **Cause:** The copy converted at once, at the start time, with a derived seed and the current configuration, and dropped the recorded `UPGRADE`.
- **Fix:** It converts just before its first callback, as the live path does, with that callback's time and configuration, and a recorded conversion's seed. A state with no callback stays unconverted. Converting it at the end would have discarded the conversion's outputs, and given each repeat another time.
- **Cost:** None. `VersionPropertyTest` and `InferredVersionPropertyTest` demanded that a rebuild converts an idle put state. They now read it, and check that conversion.
- **Test:** `RebuildSinceTest.convertsWithTheRecordedTimeRandomValuesAndConfiguration`, `RebuildSinceTest.leavesAnIdleInstanceToConvertLive`, `TwinModulesTest`.
