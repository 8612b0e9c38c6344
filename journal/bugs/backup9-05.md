# backup9/05: a removed tenant's name is not erased

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** The name was still in the stored catalog after 60,000 later changes.
- **Cause:** The row that remembers revocations was keyed by the name. Since [admin6/03](admin6-03.md), every removal wrote one.
- **Fix:** The row is keyed by the name's SHA-256.
- **Cost and limits:** The hash has no secret key, so someone who can read a node's disk can confirm a guessed name.
- **Test:** `CommandsTest.revocationsLackTheNameOfARemovedTenant`.
