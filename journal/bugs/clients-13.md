# clients/13: a delayed put overwrites another module's instance

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** A killed command's put replaced five acknowledged messages of a module that had taken the name.
- **Cause:** Requests to partitions named modules by name alone.
- **Fix:** Puts, imports, resets, deletes, evictions and rebuilds of all instances carry the module's id, and the partition answers a mismatch with `GENERATION_MISMATCH`.
- **Cost and limits:** Those commands read the module from the catalog first, so they need its leader.
- **Test:** `PutTest.requestsForARemovedModuleLeaveItsNamesakeAlone`.
