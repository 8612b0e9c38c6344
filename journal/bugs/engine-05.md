# engine/05: a wrong previous version after configurations expire

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** `on_upgrade` got 1 instead of 3, so its guard skipped the conversion.
- **Cause:** The plan took the first number of an entry that stands for several versions.
- **Fix:** It takes the last.
- **Cost and limits:** None.
- **Test:** `ExpiredVersionsTest.previousVersionIsTheLastOfMergedVersions`.
