# X5: every change times out on a file system of size 0

- **Found by:** A model-run check of unusual environments.
- **How it showed:** A cluster on ramfs started, and then accepted nothing.
- **Cause:** Its volume counted as full.
- **Fix:** The node refuses to start, and says why: none of its rules for free space could work.
- **Cost and limits:** ramfs cannot be used.
- **Test:** `ZeroSizeVolumeTest.storageAcceptsWritesOrRefusesToOpen`.
