# C13: the causes of `GENERATION_MISMATCH` differ between documents

- **Found by:** A model-run reading of the documents.
- **How it showed:** A put was a listed cause only for a later put.
- **Cause:** The lists were not updated when puts were added. The code treats all conditions alike.
- **Fix:** Every list names creation, reset, put, rebuild and a move to another version.
- **Cost and limits:** None.
- **Test:** `PutTest.startsALifetimeThatKeepsItsTimersAndFromWhichAReplayStarts`.
