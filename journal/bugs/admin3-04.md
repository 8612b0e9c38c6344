# admin3/04: a cursor cannot be committed to the subscription that replaced its own

- **Found by:** An independent, model-run test of the fixes of administration and input.
- **How it showed:** The commit got 404, where b222fc28 gave 204.
- **Cause:** The fix of [leads/06](leads-06.md) took the cursor of every deleted subscription for a namesake's.
- **Fix:** The cursor has the id mixed with a hash of the name, so only that name recovers the id.
- **Test:** `AdministrationApiTest.cursorOfADeletedSubscriptionCommitsToAnotherButNotToANamesake`.
