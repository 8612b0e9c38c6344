# C11: exceptions to the erasure deadline

- **Found by:** A model-run comparison of the documents.
- **How it showed:** Only docs/erasure.md had them.
- **Cause:** The summaries omitted them.
- **Fix:** They now name them.
- **Cost and limits:** No deadline without exceptions is possible: a node that is down or cut off cannot learn of an erasure, and damaged files may be the only copy of other keys. A full volume cannot rewrite immutable runs; giving the replica up instead was not tried.
- **Test:** `PurgeTest`.
