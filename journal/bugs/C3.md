# C3: the documents disagree on the status of an unknown outcome

- **Found by:** An independent, model-run reading of the documents.
- **Cause:** One document was older than the code.
- **Fix:** `http.md` and `openapi.yaml` now give the statuses of the routes: 424 for an unconditional put, an import and the deletion of a source, and 504 for a promotion or an abort. No behavior changed.
- **Test:** None.
