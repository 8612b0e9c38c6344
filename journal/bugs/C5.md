# C5: the documents disagree on whether one node's clock affects now_millis

- **Found by:** An independent, model-run reading of the documents.
- **Cause:** One document was older than the code.
- **Fix:** `writing-modules.md` states the bound of 5 s. No behavior changed.
- **Test:** None.
