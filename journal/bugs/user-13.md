# user/13: an earlier binary converts every state again

- **Found by:** An independent, model-run test that used the product as a first user would.
- **How it showed:** 7,000 became 7,000,000 after eight configuration changes, at a quarter of `module-bytes`.
- **Cause:** As in [engine/03](engine-03.md).
- **Fix:** The same.
- **Cost and limits:** The same. What an earlier build has forgotten stays forgotten.
- **Test:** `ExpiredVersionsTest.droppedBinaryKeepsItsLayout`.
