# admin3/05: a repeat with `change_id` misses the first result

- **Found by:** An independent, model-run test of the fixes of administration and input.
- **How it showed:** A repeated deletion of a subscription got 404 after 204.
- **Cause:** The client's check of the backlog failed before the catalog was asked.
- **Fix:** With an id, the catalog decides.
- **Cost and limits:** A repeated deletion of an instance still gets 404, and applies at most once. An idempotency key goes with its stream, so a reset that is repeated on a recreated stream is a new request.
- **Test:** `AdministrationApiTest.changeIdCreatesNoRemovedStreamAndRepeatsADeletionsResult`.
