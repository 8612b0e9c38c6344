# C8: whether one damaged file empties a node

- **Found by:** A model-run comparison of the documents.
- **How it showed:** The changelog denied what docs/storage.md described for the manifest and the newest segment.
- **Cause:** Both were single points of failure.
- **Fix:** See [the manifest](known-15.md) and [the newest segment](D12.md).
- **Cost and limits:** The second file says what damage to the last commits before a crash still costs.
- **Test:** `FileFaultMatrixTest`.
