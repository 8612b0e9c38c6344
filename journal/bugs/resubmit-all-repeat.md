# The repeat of a keyed `resubmit-all` hid failures

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** The first response had `failed_counts`, and its repeat under the same `Idempotency-Key` got status 204.
- **Cause:** Every response with status 200 recorded the change as complete.
- **Fix:** One with failures does not, so its repeat gets `CHANGE_EXPIRED`, which tells the caller to check the effect. That covers `discard-all` too.
- **Test:** `AdministrationApiTest.repeatOfAResubmissionWithFailuresReportsNoSuccess`.
