# known/15: one flipped bit in the manifest empties a node

- **Found by:** An independent, model-run check of the documented limits.
- **How it showed:** A single node set all of its data aside.
- **Cause:** The manifest had one copy.
- **Fix:** Each commit first replaces a copy. It is named `MANIFEST.new`, which earlier builds overwrite and rename at each commit, so they leave no stale one.
- **Cost and limits:** A commit of the store takes four fsyncs instead of three.
- **Test:** `LostFileTest.keepsItsGroupsAfterOneFlippedBitInTheManifest`.
