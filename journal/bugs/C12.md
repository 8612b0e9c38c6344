# C12: the documents disagree on what /readyz requires

- **Found by:** An independent, model-run reading of the documents.
- **Cause:** One document was older than the code.
- **Fix:** `http.md` and `openapi.yaml` list the same conditions. No behavior changed.
- **Test:** None.
