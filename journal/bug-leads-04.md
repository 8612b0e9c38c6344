# leads/04: a trap or the collector makes a rebuild drop all inputs

- **Found by:** An independent, model-run test of leads from reading the code.
- **How it showed:** After a rebuild left empty states, one trapping message or the collector made the next rebuild lose every input.
- **Cause:** Every checkpoint deletes an empty instance, and a rebuild does not search past a creation. A message that the faulty version ignored did the same, which is the likeliest case under load. The collector logged `RESET`.
- **Fix:** If an instance was empty before a callback too, the leader follows the checkpoint with an empty rebuild `PUT`. No record changed its meaning, so older followers apply it.
- **Cost and limits:** An instance that a reset, put or rebuild left empty stays until it is deleted, or has had state or a timer again. Each callback that leaves it empty gives it a new generation, from which a replay starts. A callback that removes the last state or timer still ends the history.
- **Test:** `ExpiredVersionsTest.rebuildRestoresAStateThatAnEarlierRebuildLeftEmpty`.
