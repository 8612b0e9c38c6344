# admin6/07: a repeated delete does not get its first result

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** A keyed delete of a missing instance got 404, and its repeat deleted a new instance.
- **Cause:** The read of the generation failed before the key was claimed.
- **Fix:** The request goes to the partition in that case too, with a generation that matches none.
- **Test:** `AdministrationApiTest.repeatedDeleteGetsItsFirstResult`.
