# A restore of many versions took quadratic time

- **Found by:** A model-run rerun of the reproduction of [leads/19](leads-19.md).
- **How it showed:** A restore of 252,000 versions had not created its modules after 600 s, and kept the catalog's loop busy.
- **Cause:** The fix of [operator/06](operator-06.md) summed all of the restore's modules after it measured each one.
- **Fix:** It subtracts each module from the room that the last sum left, and sums again when that is used up, and at the end of each request.
- **Test:** `RestoreAdmissionTest.workIsLinearInTheNumberOfVersions`. The unchanged reproduction now passes: its second restore took 71 s.
