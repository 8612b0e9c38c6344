# C16: the memory of run indexes

- **Found by:** A model-run comparison of the documents.
- **How it showed:** One page said up to 1%, and another up to 2%.
- **Cause:** 45 bytes per 8 KiB block and 2 bytes per row are about 2% for rows of 128 bytes.
- **Fix:** Only docs/storage.md gives the figure now.
- **Cost and limits:** None.
- **Test:** None; only documents changed.
