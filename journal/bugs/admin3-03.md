# admin3/03: a deploy with `change_id` creates a removed stream again

- **Found by:** An independent, model-run test of the fixes of administration and input.
- **How it showed:** It also changed a stream that was newer than the id.
- **Cause:** Such an id is issued for no target, so it did not know that the stream had existed.
- **Fix:** A deploy with it only replaces a module.
- **Test:** `AdministrationApiTest.changeIdCreatesNoRemovedStreamAndRepeatsADeletionsResult`.
