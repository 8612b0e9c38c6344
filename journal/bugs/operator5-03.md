# operator5/03: a second restore ends the first one's timer hold

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** A timer fired 4.6 s after its tenant's restore, before the retried message, because another tenant was restored in between.
- **Cause:** Only the last restore had a time.
- **Fix:** Each loop remembers the restores of the last 11 s.
- **Test:** `TimeTest.restoreDoesNotEndTheHoldOfAnEarlierRestore`.
