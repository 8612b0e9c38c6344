# C10: the documents disagree on whether a trap in on_upgrade becomes a dead letter

- **Found by:** An independent, model-run reading of the documents.
- **Cause:** One document was older than the code.
- **Fix:** `writing-modules.md` states the limit on such dead letters. No behavior changed.
- **Test:** None.
