# engine/01: a read between two rebuilds drops all inputs

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** A faulty version's rebuild left empty states. After a rollback and a listing, the next rebuild succeeded and left them empty.
- **Cause:** An empty instance moved to another version with a `RESET` record, which a rebuild takes for the start of the history.
- **Fix:** It moves with `ADOPT`.
- **Cost and limits:** A `RESET` that an earlier build logged still starts the history.
- **Test:** `ExpiredVersionsTest.rebuildRestoresAStateThatAnEarlierRebuildLeftEmpty`, `VersionPropertyTest.statesMatchAModelThatForgetsNothing`.
