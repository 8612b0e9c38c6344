# versions3/06: a delayed HTTP rollback undoes a later deploy

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** A rollback undid a deploy that was newer than its `change_id`.
- **Cause:** The HTTP node reads the current version when the request arrives, and the catalog does not compare that version with the change id.
- **State:** Open. No fix was tried.
- **Test:** `AdministrationApiTest.rollbackWithAnOlderChangeIdLeavesALaterDeployInForce`, expected to fail.
