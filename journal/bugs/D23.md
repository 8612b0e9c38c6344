# D23: a conditional put overwrites concurrent messages

- **Found by:** A model-run reading of the documents.
- **How it showed:** A put with `--if-generation` discarded the messages since the read.
- **Cause:** Messages do not change a generation, and an instance stores nothing else that counts them.
- **Fix:** A put can also name the SHA-256 of the state that it replaces. The request then has 0 in the older generation field, so that a node of cluster version 2 refuses it instead of ignoring the hash.
- **Cost and limits:** A put without the hash, and an import, still overwrite. A rollback still does not undo a conversion; a rebuild does.
- **Test:** `PutTest.stateConditionKeepsAMessageThatArrivedSinceTheRead`, `LifecycleCommandsTest.putWithAStateHashKeepsALaterMessage`. `LifecycleCommandsTest.importOfAListingKeepsALaterMessage` is an expected failure.
