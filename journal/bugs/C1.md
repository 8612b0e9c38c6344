# C1: the documents disagree on whether a long callback delays its loop

- **Found by:** An independent, model-run reading of the documents.
- **Cause:** One document was older than the code.
- **Fix:** `guarantees.md` now describes the suspension. No behavior changed.
- **Test:** None.
