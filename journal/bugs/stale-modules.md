# A cut-off node looked modules up in its outdated catalog

Found by an independent, model-run test, and by `bin/audit`'s `NO_WRONG_ERROR`. Release 0.2.0 has it too. A module was added or reset while node 3 was cut off. A delete of an existing instance through node 3 then got `NOT_FOUND` or `GENERATION_MISMATCH`.

**Cause.** Without a catalog leader, a client reads a node's copy of the stream, and had a partition confirm only the stream's id. It then trusted the copy's modules.

**Fix.** The partition answers with its own definition, which has every deploy that has succeeded. Asking the catalog's leader after a difference was the other option, but sends use the same lookup, and must work without it.
A partition that 0.2.0 leads sends none, and the copy is used as before.

**Test.** `StreamFinderTest.partitionsDefinitionReplacesThatOfAStaleCopy`.
