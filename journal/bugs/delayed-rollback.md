# delayed-rollback: a delayed rollback undoes a later deploy

- **Found by:** A model-run reading of the code for the causes of other bugs.
- **How it showed:** In a test of the catalog's commands, a rollback that began at version 2 undid version 3.
- **Cause:** The request named no version to undo.
- **Fix:** The client sends the version that it read. The catalog answers `GENERATION_MISMATCH` if the module has another, unless the rollback is in force already.
- **Cost and limits:** One more read of the catalog.
- **Test:** `CommandsTest.delayedRollbackLeavesALaterDeployInForce`.
