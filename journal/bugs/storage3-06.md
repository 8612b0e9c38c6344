# storage3/06: a removal on full volumes blocks intake for minutes

- **Found by:** An independent, model-run test of the fixes.
- **How it showed:** Intake stayed refused after the space was free.
- **Cause:** The rate limit of known/12 added 8 s for each entry while no byte was free.
- **Fix:** The delay is at most 8 s in all.
- **Test:** `FullVolumeTest.entriesOnAFullVolumeDelayIntakeOnlyBriefly`.
