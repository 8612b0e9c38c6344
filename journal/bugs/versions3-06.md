# versions3/06: a delayed HTTP rollback undoes a later deploy

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** A rollback undid a deploy that was newer than its `change_id`.
- **Cause:** The HTTP node reads the current version when the request arrives, and the catalog does not compare that version with the change id.
- **Fix:** Each remembered change names the module to which it added a version. A rollback, promotion or abort is refused if such a change follows its id. The last two now take `change_id` over HTTP.
- **Test:** `AdministrationApiTest.rollbackWithAnOlderChangeIdLeavesALaterDeployInForce` and `promotionOrAbortWithAnOlderChangeIdLeavesALaterRolloutRunning`.
