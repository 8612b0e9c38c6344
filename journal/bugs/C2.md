# C2: the documents disagree on whether every command has an HTTP path

- **Found by:** An independent, model-run reading of the documents.
- **Cause:** One document was older than the code.
- **Fix:** `http.md` names the commands that have none. No behavior changed.
- **Test:** None.
