# admin6/04: a delayed rollback undoes a deploy of b222fc28

- **Found by:** An independent, model-run test of the fixes to backups and administration.
- **How it showed:** A rollback with an older `change_id` undid a deploy that a leader of b222fc28 had decided.
- **Cause:** That release's results name no module, which counted as adding no version.
- **Fix:** They count as adding one to any module.
- **Limit:** A leader of b222fc28 makes no such check, so the script still fails before cluster version 3.
- **Test:** `LaterVersionTest`.
