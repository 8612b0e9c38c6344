# leads/04: a trap or the collector makes a rebuild drop all inputs

- **Found by:** An independent, model-run test of leads from reading the code.
- **How it showed:** After a rebuild left empty states, one trapping message or the collector made the next rebuild lose every input.
- **Cause:** Every checkpoint deletes an empty instance, and a rebuild does not search past a creation. A message that the faulty version ignored did the same, which is the likeliest case under load. The collector logged `RESET`.
- **Fix:** If an instance was empty before a callback too, a flag in the checkpoint keeps it, from cluster version 3. A first fix used an empty `PUT`, and caused versions3/01 and versions3/04.
- **Cost and limits:** An instance that a reset, put or rebuild left empty stays until it is deleted, or has had state or a timer again. A callback that removes the last state or timer still ends the history.
- **Test:** `ExpiredVersionsTest.rebuildRestoresAStateThatAnEarlierRebuildLeftEmpty`.
