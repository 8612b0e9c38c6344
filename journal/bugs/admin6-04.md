# admin6/04: a delayed rollback undoes a deploy of b222fc28

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** A rollback with an older `change_id` undid a deploy that a leader of b222fc28 had decided.
- **Cause:** That release's results name no module, which counted as adding no version.
- **Fix:** They count as adding one to any module.
- **Fix, in a mixed cluster:** A leader of b222fc28 makes no such check, so no `change_id` is issued before cluster version 3. That release had none.
- **Cost:** Until the upgrade is complete, HTTP changes of the catalog have no identity, as in that release.
- **Test:** `LaterVersionTest` and `ChangeIdVersionTest`.
