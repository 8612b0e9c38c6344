# engine3/05: --keep deletes the backup of a discarded restore

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** A scheduled backup 70 s after an interrupted restore deleted the only backup of the tenant.
- **Cause:** The automatic discard removed the tenants, by which `--keep` recognizes an unfinished restore.
- **Fix:** It removes only their streams, binaries and tokens.
- **Test:** `CatalogServiceTest.restoreIsDiscardedOnceItsCommandIsSilent`.
