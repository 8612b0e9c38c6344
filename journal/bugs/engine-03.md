# engine/03: deploying a dropped binary repeats its conversion

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** 7,000 became 7,000,000 when a converter was deployed again after 100 later versions.
- **Cause:** The collector removed entries from the version list, which is the only record of a binary's layout, and a deploy ignored expired entries.
- **Fix:** Dropped versions keep their entries. An entry merges into the one before it if both have one layout and its binary is known. A binary whose layout has no runnable version is refused, since the conversions from that layout are gone.
- **Cost and limits:** An entry counts as 256 bytes of `module-bytes`, and enlarges the catalog and backups. Beyond 800 entries, the oldest that did not change the layout merge, so such a binary counts as new again; a converter is never forgotten. A module can therefore change its layout only about 990 times between resets. Forgetting the oldest converters instead would have kept the bug.
- **Test:** `ExpiredVersionsTest.droppedBinaryKeepsItsLayout`, `VersionRulesTest.thousandsOfDeploysKeepEveryLayoutInABoundedList`.
